# What permits the managers and tools to delete

P9 lets SeamFS stop, but never erase what may be the only copy. A model read `src/manager` and the operator's tools for every place that deletes, overwrites or forgets, and asked of each:
which positive proof permits it, and what happens if that proof is unreadable, absent or beyond a bounded list? **Bold** marks what lacked a proof and has one now.

## Files

| What goes | Proof | If it is unreadable, absent or beyond a bound |
|---|---|---|
| A name, by `unlink`, `rename` or `rmdir` | The caller's request, and an inode that counts this name | A corrupt record stops the service (M6). A name that the inode does not count fails with `EIO` |
| The name of a protected file | **The primaries measure it as empty**, and no other session has declared it; or the caller created it as a journal | The call waits for the primaries. After an accepted loss it fails. [Details](../bugs/namespace/empty-file-claim-is-trusted.md) |
| An entry that damage in etcd has revived | The inode has a tombstone, no link, or another entry that exists | The entry stays, and fails with `EIO` |
| A trash entry, as expired | **The leaders' monotonic clocks have counted the retention** | A lost count only delays it. [Details](../bugs/namespace/wall-clock-purges-the-trash.md) |
| A trash entry, for space | Every running disk has reported its space, and the file is measured and closed. Or etcd is full | Without all reports, nothing goes. Beyond 2,000 open files, newer entries wait |
| A trash entry, as empty | Every group's recovered primary has answered, nobody has it open, and no accepted loss covers it | It stays until it expires |
| A file's bytes, by a tombstone | An orphan record, and every session has declared its files without it | An undeclared session counts as having it open |
| Either of those, from a state that may be old | Most servers are in contact, and **all but one have confirmed the state since the cold start** | Nothing goes, and status names `remove-server`. [Details](../bugs/metadata/restored-file-expires-in-an-old-store.md) |
| Bytes above a new size | The caller's request, and every group is frozen | It waits. A recovery repeats it only if it cannot have finished, or in groups that have not recorded it |
| A loss limit, seal, reservation, project or quota charge | The file's tombstone, an admin's request, or a measurement | It stays |

## Sessions

| What goes | Proof | If it is unreadable, absent or beyond a bound |
|---|---|---|
| A session with its unsaved writes | Silence for the hard timeout in active time while most servers are heard, a needed lock, or an admin's request. Then every group's fence | Timers restart. **No table ends a session** |
| A missed truncation | Every older suspended session has declared its files and resumed, or is ending | **Beyond 200,000 records, truncates wait**. [Details](../bugs/sessions/truncates-of-other-files-end-a-session.md) |
| A suspended session's locks on a file | Another node asks a new primary for one | **Beyond 4,096 undeclared files, the request waits** |
| A session's suspensions | Its client reports the reclaim, or has declared no file | They stay |
| A saved reply | The client has acknowledged it, or its session has ended | Beyond 16,384, new calls wait |
| A saved list of open files | The session declares again | Beyond 1,024 files none is saved, which counts as all files |
| Audit events and ended sessions | They are a million behind | This is the documented retention, and no decision reads them |

## Evidence and backups

| What goes | Proof | If it is unreadable, absent or beyond a bound |
|---|---|---|
| Skipped and replaced revisions, unlisted disks | **None goes**, except a disk whose files a recovery has listed | [Details](../bugs/metadata/skipped-revisions-are-forgotten.md) |
| An absent disk in a group's gap | It has reported at that epoch without a conflict, or `accept-loss` | It stays |
| The nonces of a server's replaced processes | They are 16 behind | Such a process counts as new, and is admitted only while the current one is silent |
| A disk's `metadata/state` and, through the map, its data | The disk has the installation's key, **or the map names its ID**. It has passed the revision check | **It gets no map**, and status names it. [Details](../bugs/metadata/unreadable-state-log.md) |
| A disk's `metadata/backup` | The same, and the new backup is complete and durable | A corrupt record in etcd stops the backup, so the old one stays |
| The drained servers' backups, by the operator | **Three other failure domains have confirmed a consistent backup** | `drain --wait` waits. [Details](../bugs/metadata/drain-leaves-the-only-backup.md) |
| A server's place in its groups | It is down for the replacement timeout in active time | A wall clock can end a maintenance early. That starts a copy and deletes nothing |
| A copy of a record in one etcd member | Another member's has a valid checksum | The service stops |

## Recovery

| What goes | Proof | If it is unreadable, absent or beyond a bound |
|---|---|---|
| etcd's contents | The manager refuses to serve, an operator runs `recover`, and the source is the newest intact one with the disks' key | Without a source it fails. **A missing member of a group**, diverged disks or a conflicting file need `--accept-loss`. **An unidentified disk fails it**, and that flag helps only if no disk has a map |
| An inode of the source | A tombstone on a disk with the key | **If the logs that could have it are damaged, the file fails with `EIO`** |
| The source's trash entries | Their files get names in `lost+found` | **They stay if the source has every restore**. [Details](../bugs/metadata/recovery-revives-the-trash.md) |
| Sessions | The source may lack a change, and the servers have stopped serving for a session timeout | It waits |

## The etcd supervisor

| What goes | Proof | If it is unreadable, absent or beyond a bound |
|---|---|---|
| `member`, to `member.previous` or `member.kept-N` | Only a rename | |
| `member` of an interrupted catch-up | Its log has no entry, **and no unreadable rest** | It is kept. [Details](../bugs/metadata/damaged-etcd-log-is-deleted.md) |
| `member.kept-N` | The serving head has its key and its last revision, **and the log has no unreadable rest** | It is kept, also if it precedes the head's 32 ranges |
| A member of etcd's membership | It may have newer data, and a majority remains | Its directory stays |
| etcd's text log | It exceeds its size | One earlier file stays |

## Tools

| Command | Proof of its success | Without it |
|---|---|---|
| `trash restore` | Every selected file has its name, **no adjoining deletion is omitted, and no file may be a journal** | Exit status 1. [Details](../bugs/namespace/restore-omits-the-start-of-a-removal.md) |
| `authorize`, `revoke` | **A certificate or a session has the name or number** | Exit status 1. [Details](../bugs/certificates/unproven-names-and-serials.md) |
| `backup` | It replaces the file atomically after the last consistent frame | The old file stays |
| `init` | It replaces configuration files, and certificates only on request | Without `authority/` it refuses |
| `trash purge`, `evict`, `salvage`, `remove-server`, `accept-loss` | They are the operator's acceptance | |

## What still lacks a proof

These were analysed and not attempted.

- **A server whose state log cannot be written** still deletes on a tombstone, because deletions must free a full disk. If that holds for all disks, and etcd and all later backups are lost, the file returns without its bytes.
- **A listing reads no inodes**, so it shows a revived entry of a renamed or trashed file until a call uses the name. Reading them would multiply the cost of each listing by its length.
- **`recover --from FILE --accept-loss`** after an inexact recovery discards the names since then. The refusal without the flag says so, and the files' bytes go to `lost+found`.
- **A purge as empty** trusts the primaries' indexes, so a deleted file whose row a primary has lost leaves the trash early.
