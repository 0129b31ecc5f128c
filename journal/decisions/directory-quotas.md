# Directory quotas

## Problem

One user could fill the cluster, or reserve all of it with one `fallocate`. The manager knows the names but no sizes, and may see no message for a
record or an fsync. The servers know the sizes but no directories.

## Options

None but the chosen ones was built.

| Question | Rejected | Chosen |
|---|---|---|
| Who counts | An account for each project in the `SpaceLedger`, as first planned. That counts one disk's physical bytes, with parity and overwrites, and a share for each disk refuses an uneven writer early. Each disk would also need every inode's project | The manager measures the files that can change, as it does for reservations, and keeps each one's charge in its inode |
| What is refused | The flush. Kept as for `ENOSPC`, the bytes fill the node's cache and block other teams' writes and readers. Dropped, they leave holes after `write` has succeeded | The lease on a hole. `write` fails, and accepted bytes are saved |
| How servers learn it | The project in the signed layout, which open handles keep after `quota set` | A mark on each open file, which also holds without a manager |
| Which files are measured | A record for every open, which makes reads write to etcd | Declared files in memory, and a record only once a file is created or has changed |
| An existing tree | Only empty directories; or a resumable walk inside the manager | The admin's client walks it. Each page is one idempotent call |
| Renames between projects | Moving the charge. A file from outside has none, so a rename could exceed the quota by any size | `EXDEV`, as in XFS |

A project is separate from its limits, and nested projects are linked, so that other rules for a directory tree can use the same ID.

## Results

In the simulator, `WriterIsRefusedWithinASecondAndLosesNoAcceptedByte` bounds the excess of a steady writer by one second of its writes, and
`ManagerMessagesDoNotDependOnTheRecords` compares 20 with 200 fsyncs. While any file under a quota is open, each primary answers two commands a second for every 500 files.
The survey's rate is in [the measurement](../measurements/write-once-and-quota-cost.md).

## Details of the design

These describe commit cb35149c.

### Projects and quotas

A **project** is a directory tree, and its ID is the inode of its top directory (M15). Each inode record has the ID that it inherited, and its **charge** of bytes and names.
A project's record has the sum of those, its limits and the project that contains it. A file keeps its project in the trash.

| Class | Job |
|---|---|
| `ProjectTable` | Charges, totals over nested projects, and the checks for `EDQUOT` and `EXDEV` |
| `QuotaService` | Sets and lists quotas. The admin's client lists an existing tree and has each page of entries assigned, until a pass changes nothing |
| `QuotaMeter` | Asks the primaries twice a second for the stored bytes of the files that are declared, reserved or being truncated, 500 at a time. Marks them `OVER_QUOTA` in the map |

A primary revokes a marked file's write leases at its next flush, and then leases only written bytes and reclaims.
