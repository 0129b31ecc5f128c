# A full list of findings covered too much, and then too little

A group lists findings for 256 files, and a full list covered every file. Since format 4 a finding fails reads, which made that wrong twice:

- `stat` failed with `EIO` for every other file of the group, also for intact and new ones.
- Truncating one listed file made the list no longer full. The damaged files that it had omitted then read as zeros, against P9.

Both were found by reading. A flag that stays set until a clean scrub would end only the second. The list now keeps the omitted inodes
as up to 8 ranges. Each page of a scrub that compares all replicas erases its part of them, and a scrub starts by itself when the list has room again.

Intact files between omitted ones can still be covered, until enough listed files are repaired or deleted.
`LostChunkTest.FullListOfFindingsCoversTheOtherDamagedFilesOnly` has both cases.
