# A restore of a directory returns one state

## The problem

An independent tester, a model, committed 1,000 rows to SQLite, deleted a note beside the database and ran `trash restore` on the directory.
The command restored the newest file of every path, including `picks.db-journal`, which SQLite had deleted to commit. The next open
rolled the commit back. The same tester found that a restore by root gave the directories to root with mode 0700, so their user could not read the files.

## Which files

An entry now records since when the file has had its whole path: the latest link time of the file and its directories. With the deletion time
that is an interval, and a state is the set of entries whose intervals contain one moment. `--time` names the moment. For the default these were considered, by reasoning and not by measurement:

| Default moment | Fault |
|---|---|
| Just before the last deletion | Returns one file of an `rm -r` |
| The earliest at which all later deletions coexisted | Includes files that were deleted on purpose hours before |
| Before the deletions of the last process | Returns one file of `find -exec rm` |
| Before the last series: coexisting files, with pauses of at most 10 s, or 5 minutes within a process (chosen) | The limits are a judgement. Too short a series is harmless: the command reports the rest, and a second run restores it |

The first guess was that intervals suffice. They pass the tester's script, in which the note is created after the commits. They fail if the note is older,
or if the database commits again after the accident: the moment before the journal's deletion is a state that the tree really had, and it undoes the commit.
The trash keeps no old bytes, so no moment is safe for such a file, and it needs a mark:

| Mark of a journal | Fault |
|---|---|
| The suffix `-journal` | Knows one program, and omits the journal of a crashed writer after `rm -r`, which the database needs |
| Deleted by the process that created it | Also matches a script that writes results and removes the wrong directory |
| Deleted under a lock | Also matches every deletion of a script that holds a lock file, and misses SQLite with `nolock` |
| Its name extends that of a file that the deleting process has open for writing | Also matches `a.sgy`, if the writer of `a` deletes it, and misses inherited descriptors and all but the last 256 |
| That with a known suffix, or an SQLite journal that its creator deletes while the database exists (chosen, after [a test](../bugs/namespace/data-files-taken-for-journals.md)) | Misses a journal with an unknown suffix |

A mount that cannot see its callers takes them for one process here. Ignoring their open files, as the first version did, still lost 500 of the 1,000 rows.

A restore that meets a path in use now changes nothing. Restoring the rest could put an old journal beside a new database.

## Directories

Each entry carries the owner and mode of its directories, up to 100 levels. Entries for the directories themselves would need their own expiry
and recovery, and would be absent when the directory is deleted by another user. The fields are additions to existing records, so backups and `recover` are unchanged.
An entry of 0.3.0 has neither link time nor directories. Its series ends at a pause or a repeated path, and its directories belong to the deleting user.

## Tests and cost

`test_trash_restore.py` has the three orders of commit and deletion, and `TreeStateTest` compares every moment of 200 random histories with a model.
An inode grows by its link time once it changes again, and a trash entry by one record for each directory. An `unlink` carries up to 256 open files of its process, whose
inodes the manager reads. A mount finds the process of each `open`, with one system call for a main thread and a read of `/proc` for others. None of this was timed.

The first version stored the link time at creation. Those 11 bytes in each record of the metadata backup shifted the simulation of three `SlowResourceTest` cases, which then failed:
the slowest fsync went from 1,982 to 2,115 ms against a limit of 2,000, one p99 from 88 to 110 ms against 102, and one status lacked its note. The link time now defaults to the change time, which
also gives the inodes of 0.3.0 one, and the cases have their old results. So the handling of slow links meets those limits in that one schedule, and not in a neighbouring one. That is not fixed.

A state is a set of names. Files have their last bytes, files that exist are left alone, and empty files, empty directories and links are not in the trash.
