# `link` of an existing file failed with `ENOENT`

- **Found by** random links, unlinks, restores and purges on a mount, compared with a model. Two of three seeds failed within 70 steps.
- **Cause.** The kernel lowers its own count of links at each unlink, and refuses a link at 0 without a request. It learns of other nodes' links and of restores from the
  replies to LOOKUP. After a write or a LINK, the mount made it ignore those until the next GETATTR, because they could raise the size. No release had it.
- **Fix.** Once a lookup has seen several names, later ones first raise the kernel's size as GETATTR does. They do not for a file with cached pages, where that
  could wait for a page under the directory's lock, and the kernel also ignores a reply that overlaps a write. docs/known-issues.md has those cases.
- **Test.** `test_link_succeeds_after_removals_of_names_from_another_node`, which failed without the fix.
