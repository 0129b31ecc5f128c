# A repair restores truncated bytes

Status: fixed.

Only a file's first group records every truncation. The primary of another group skipped one if it had no state of the file. If it had
lost that state with its chunks, the backups kept the truncated bytes, and a scrub then took them for lost ones and restored them, against P2.
In the simulator, a file that was truncated to 0 bytes had 1,048,676 again. The trigger is a silent loss of both the file's row and its
chunk rows on one primary, which the test injects. No cause of such a loss is known in format 4.

The first fix restored nothing to a primary without state of the file. It missed two cases: a write to that group creates the state again, and
after a failover a backup serves the bytes without any repair. The cause is that one replica decides to skip. The primary now asks its
streaming backups first. `LostFileStateTest` has both cases.

| Option | Cost |
|---|---|
| Ask the backups (chosen) | One round trip and two index lookups in each group without the file, and no write. Not measured. |
| Commit each truncate in every group of the layout | A commit and three file rows in each of them. |
| Also commit while a holder is absent | It would close the remaining case. But the absent disk is then old in groups that nobody wrote, so that the loss of the two others needs `accept-loss`. |
| Store the version of a file's first write in each group, and restore no older extent | A version in every file row, and a failover still serves the bytes. |
| Mark the bytes as unverified | Intact copies on the backups become unreadable, also if there was no truncate. |

A later review by a model reversed the third row: P9 prefers a needless `accept-loss` to wrong bytes. The probe now answers "yes" while any holder is not streaming.
So during a server's absence, each truncate costs a commit in every group of the file that has it as a holder.
The test is `TruncateReachesTheOnlyHolderOfTheFileAfterItsAbsence`, with the rule `D7.absent`. `ScrubRestoresNoTruncatedBytes` relied on the skipped truncate, and now erases its record instead.
