# A repair restores truncated bytes

Status: open if the file is written again before the repair.

Only a file's first group records every truncation. The primary of another group skips one if it has no state of the file. If it has
lost that state with its chunks, the backups keep the truncated bytes, and a scrub then took them for lost ones and restored them, against P2.
In the simulator, a file that was truncated to 0 bytes had 1,048,676 again. The trigger is a silent loss of both the file's row and its
chunk rows on one primary, which the test injects. No cause of such a loss is known in format 4.

A repair now restores nothing to a primary without state of the file. The bytes read as `EIO`, and the next truncate reaches the backups.

A write to that group creates the state again, and the next scrub then restores the bytes:
`LostFileStateTest.ScrubRestoresNoTruncatedBytesAfterALaterWrite` is an expected failure.

| Option, not built | Cost |
|---|---|
| Commit each truncate in every group of the layout | Each `O_TRUNC` commits in all of them. |
| Store the version of a file's first write in each group, and restore no older extent | A version in every file row |
| Mark the bytes as unverified | Intact copies on the backups become unreadable, also if there was no truncate. |
