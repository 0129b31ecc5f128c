# Three known issues of copies

- **Found by** a review by a model, and listed in the known issues of 0.4.0.
- **A killed follower's copy needed `--salvage`.** Its manifest said `updating`, although added bytes leave each recorded checksum valid. The manifest now says whether
  the update has replaced anything. If not, copying back returns the last saved size. A kill during an overwrite still needs `--salvage`.
- **A file with an accepted loss could not be copied.** Each hole that may be lost failed the read. `--salvage` now leaves a hole, names it in each run and exits with 2.
  It refuses a destination that has those bytes, which it would otherwise have replaced by holes.
- **A backlog delayed the running survey.** A round waited for all files. While a round lasts over a second, another thread now lists the source and copies the files that
  have changed since. It has its own buffers, because the backlog holds all of the round's while it waits for `--bandwidth`.
- **Test.** `test_copy_follower.py` and `test_copy_salvages_a_file_with_an_accepted_loss`.
- **Cost.** A follower with a backlog can use twice `--jobs` buffers of 16 MiB.
