# Revocable inode leases

## Problem

Three timers decided when a client saw another node's change: a [lease of 100 ms](inode-leases.md) for names, a cache of 1 s for
attributes in both the client and the kernel, and a wait of up to 2 s after a lock. Testers (models) showed what each missed. A deleted
lock file [could have two holders](../bugs/mount/stale-link-count-after-a-lock.md), writes left new set-ID bits, `getcwd` never followed
a rename, and each lock beside a slow manager took seconds. Every fix had narrowed a window and added a timer.

## Options

Only the chosen design was built. The others were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| What a lease covers | All of an inode; or levels | **Four levels.** With one, each create would revoke the directory at every client that has resolved a path through it, and each truncate the file at all its writers, who would have to ask again for the set-ID bits. 4,000 clients that each extend a file would cause 16 million revokes |
| How long a client uses it | The session timeout of 10 s, or a shorter time | **3 s from a granted renewal.** A dead client delays a change by that time. Renewals are a second apart, so a manager may take 2 s before locks need it |
| After a failover | Store the leases in etcd; have clients report them; drop them | **Drop them.** Storing costs a write for each lookup. A report would have to say whether a revoke was lost. A new leader waits for one message from each session |
| A client's own change | Revoke as for any holder | **The client lowers its own lease.** That saves a round trip, and also covers the time between the commit and the reply |
| A request while a change waits | Hold it, or answer without a lease | **Answer.** Otherwise a dead client would stop readers too |
| The kernel's caches | Long timeouts with notifications; none | **None.** A stopped mount sends no notification, so its kernel would outlive the lease. It costs a GETATTR for each directory of a path |
| A lock without managers | Return and make `fstat` wait; wait | **The lock waits.** This withdraws a promise of 0.3.0, that locks work without managers. Servers might prove that no revision was committed since the last renewal (M7), which would restore it. Not built |

## Measurements

`bench/metadata_calls.py` on a mount of a local cluster with three servers, on tmpfs. `dev` builds just before and with the change ran
alternately on four cores of a heavily loaded machine. Each figure is the median of 1,000 calls, on a path with two directories.
The requests are all that the manager received above its idle rate, so those of a change include the servers' part in the metadata backup.

| Call | Before, µs | After, µs | Manager requests |
|---|---|---|---|
| `stat` of a directory | 29, 50, 27 | 67, 59, 60 | 0 to 0 |
| `stat` of a file | 619, 539, 563 | 350, 304, 401 | 1.1 to 0 |
| `open`, `close` | 792, 988, 515 | 385, 417, 569 | 1.1 to 0 |
| `flock`, `fstat`, unlock | 1,043, 656, 694 | 656, 507, 662 | 1.0 to 0 |
| Create, write 1,000 bytes, close | 10,969, 12,896, 12,175 | 13,548, 13,167, 13,867 | 6.3 to 5.0 |
| `unlink` | 3,527, 3,259, 3,085 | 3,312, 2,991, 3,234 | 6.2 to 4.1 |

A directory's `stat` takes twice as long, because the kernel now asks. Creation was slower in all three pairs, by 2 to 24%, although it
sends fewer requests. The cause was not found. In the simulator, tar of 200 files takes 56 round trips. A fleet of 4,000 holders was not
measured: a revoke costs two messages for each, and an idle lease none.

## Tests

Each rule has a scripted race that fails without it. The simulator's `--faults inode_leases` checks random calls under faults. Of its
first 12 seeds, this many fail without a rule: `wait` 12, `target` 12, `reconnect` 11, `order` 5, `expiry` 2, `overlap` 2, and none for
`renewal`, `term`, `own_change` or `lock`, which therefore rest on their scripts.

## Failures

- An acknowledgement scheduled the leader's next step from within a step, which then started a second transaction. 21 of the first 35 seeds aborted.
- A new leader first awaited every session. A dead client then delayed each failover of the next two minutes by 3 s. A session whose stored
  silence exceeds the validity is now skipped.
- The first connection also reported that it had dropped its leases. That needless message shifted the simulator's random delays, and
  four scenarios of slow links and stripes failed. They pass without it, so they depend on their seed.

## What the kernel leaves

- `getcwd` (`fs/d_path.c`) reads only dentries, under RCU, and calls no file system. So it is right only after the mount has moved the dentry,
  which a stopped mount cannot do. The new name exists only after the change, so the release of the lease cannot wait for the move.
- `retry_estale` (`include/linux/namei.h`) is false once `LOOKUP_REVAL` is set, so a call has two attempts. A reply to CREATE cannot be a
  symbolic link. Holding the directory's lease during the second attempt, as for a rename's destination, might close that race. Not built.
- `vfs_rename` (`fs/namei.c`) returns 0 without a request if both names have one inode, so only the second LOOKUP can
  [stop it](../bugs/namespace/two-renames-succeed.md). That request equals the one of a `stat`, and for a caller outside the mount's PID namespace its thread
  ID is 0. The mount could only refuse every such lookup of a renamed file, and two refusals would fail an unrelated call. Not built.

## Details of the design

These describe commit cb35149c.

### Inode leases

A reply with an inode carries a lease on it, which lasts until it is revoked or released (M11). Its level says what other sessions
cannot change without a revoke. Each level includes the ones above it.

| Level | Covers | Requested by | Revoked by |
|---|---|---|---|
| `SET_ID` | The inode gains no set-ID bit | | A `chmod` with such a bit |
| `NAME` | The name, mode, owner, protection and a file's link count | Path resolution, locks, writes | `chmod`, `chown`, `unlink`, `rename`, a restore, a protection or seal |
| `ATTRIBUTES` | The times, and a directory's link count | `stat`, and the lookup or creation of a file | `utimens`, a truncate, a change of a directory's entries |
| `DATA` | The size and the bytes | A prefetch, unless another session may have declared the file | An `open` for writing |

A revoke lowers a lease only as far as the change needs. So a create does not concern the clients that have only resolved a path
through its directory, and a truncate does not make writers ask again. No write or fsync revokes a lease.

A client uses its leases for 3 s from the sending of each renewal that a manager has granted.

| Event | Rule |
|---|---|
| A change conflicts | The manager sends each holder a revoke, and waits for its release, or for the end of the validity that it had granted by then. Any later grant follows the revoke on the same connection |
| While a change waits | No lease that conflicts with it is granted. After a change of times, that holds for another second |
| A client's own change | It gets no revoke. It uses no affected lease from the sending on, and lowers them at the reply |
| A message overtakes another | Grants and revokes have ascending IDs. The client ignores a grant that precedes a revoke, and the manager a release that precedes a grant |
| A new connection | At its first grant, reply or revoke, the client drops all leases and says so |
| A new term | Changes wait until every session has said so, for at most 3.1 s. A session that was already silent for that long is not awaited. After a recovery, or if a holder's session had just ended, they wait the whole time |
| A truncation is pending | Grants end at `NAME`, or at `SET_ID` if it changes a seal |
| A lock is granted | It returns once its file, and up to 256 other open files, have a valid `NAME` lease or a new reply |

A client keeps its open files, 4,096 other files and 16,384 directories, and releases the least recently used. The manager grants a session
up to 32,768 leases, and all sessions 1,000,000. Declared files and each session's first 128 leases are exempt. Without a lease, every call asks.

When a program visits entries in the order of their listing, the client asks for `DATA` leases on up to 64 following ones, and fetches
their sizes. If the program opens the files, the client also declares them, and reads those of up to 1 MiB. They take at most 16 MiB
beside the cache, and are released after a second.

A create or lookup that is part of an `open` also declares the file. The client relies on that only if it has neither withdrawn a file
nor reconnected meanwhile.
