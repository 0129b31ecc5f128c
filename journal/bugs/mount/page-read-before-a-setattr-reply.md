# sendfile returned zeros beyond a truncate

- **Found by** CI: `test_read_ends_at_another_nodes_truncate_beside_failing_writes` once read 7,007 bytes of a file of 4,507.
- **Cause,** from a trace. A SETATTR reply carried the smaller size, and the mount then considered the larger one gone. The kernel applies that
  reply only when its caller runs. A short READ that was answered before that exposed its zeros.
- **Wrong guess.** The latest changes of truncates. The code before them failed too.
- **Fix.** Until such a reply is known to be applied, a file with pages has its cached size checked by a lookup.
- **Test.** `LargerSizeRemainsUntilTheKernelHasAppliedASetattrReply` covers the state, and no test forces the race. A loop of the first test's steps
  on a loaded machine failed in 8 of 3,800 truncates without the fix, and in none of 3,670 with it.
- **Cost.** One lookup for each short page read or size refresh between a shrinking truncate and the next request under the inode lock.
