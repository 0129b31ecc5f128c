# `seamfs authorize` gave other access than its arguments said

- **Found by** an independent tester, who used the command with mistakes.
- **Symbolic links.** Only the last component was checked. A certificate that had made `/own/line` a link to `/other` got `/other/raw` from `--read /own/line/raw`. Any link is now refused.
- **`--read` inside `--write`.** It was accepted and listed as `read`, but the higher access applies. It is now refused.
- **Restore of a removed tree.** It fails with `EXDEV`, because the certificate may still have tokens for the files. The error advised a copy, which a deleted file does not allow. It now names the remedy.
- **Tests.** `test_command_refuses_paths_that_would_give_other_access` and `test_restore_of_a_removed_tree_names_its_remedy`.
