# Journal

Each decision, measurement and bug, with the options that were tried, their numbers and the wrong guesses. An entry describes the
code of its time, under the names of that time; [the manual](../README.md#documentation) describes today's.
`scripts/write_journal_index.py` updates this list.

## Decisions

- [What is readable after an accepted loss](decisions/accepted-losses.md)
- [Recovering every acknowledged change, with a million names](decisions/acknowledged-changes-and-large-namespaces.md)
- [Certificates are limited to directories by tokens](decisions/authorizations.md)
- [Bounded plans outside the leader's lock](decisions/bounded-plans.md)
- [Bounded work in the store](decisions/bounded-store-work.md)
- [Placement by capacity, and full disks](decisions/capacity.md)
- [Certificates that can be limited, revoked and renewed](decisions/certificates.md)
- [Chunk size](decisions/chunk-size.md)
- [CI on 8 cores](decisions/ci-on-eight-cores.md)
- [Client cache: extents instead of pages](decisions/client-cache.md)
- [The client's classes, and index queries that return their values](decisions/client-classes-and-index-queries.md)
- [Leases for writes with and without a pattern](decisions/client-leases.md)
- [Size, modification time and growth](decisions/coherent-size.md)
- [Columns, decided for each band](decisions/columns.md)
- [Keeping fragments away from commits](decisions/commit-latency.md)
- [A commit waits for three of four members](decisions/commit-quorum.md)
- [Running CI concurrently](decisions/concurrent-ci.md)
- [Which file a copy belongs to](decisions/copy-identity.md)
- [Corner cases that the manual leaves out](decisions/corner-cases.md)
- [What permits the managers and tools to delete](decisions/deletion-proofs-in-managers.md)
- [What permits a storage server to delete, overwrite or forget](decisions/deletion-proofs-in-servers.md)
- [Demotion once commits wait only for a quorum](decisions/demotion-after-quorums.md)
- [Tests that do not race the failure detector](decisions/deterministic-ci.md)
- [Directory quotas](decisions/directory-quotas.md)
- [Which disks count as evidence](decisions/disk-evidence.md)
- [Disk format 4: recorded truncates and a version for every extent](decisions/disk-format-4.md)
- [Depth of a disk's queue](decisions/disk-queue-depth.md)
- [Two members of a group fail together](decisions/double-failures.md)
- [Acknowledging a stripe without its slowest fragment](decisions/early-acknowledgement.md)
- [Payload encryption](decisions/encryption.md)
- [Transactions through gRPC instead of the JSON gateway](decisions/etcd-grpc.md)
- [Supervising etcd](decisions/etcd-supervision.md)
- [Keeping every disk near the median fill](decisions/even-fill.md)
- [Extended attributes and hard links](decisions/extended-attributes-and-hard-links.md)
- [Failover timeouts and rebuild throttling](decisions/failover-timeouts.md)
- [What the fault campaign checks and excuses](decisions/fault-campaign.md)
- [The page cache under a file lease](decisions/file-leases.md)
- [The state of files outside the snapshot](decisions/file-state-table.md)
- [Five managers count a quorum](decisions/five-managers.md)
- [Clients go through another node instead of moving primaries](decisions/forwarding.md)
- [Who changes the in-sync set, and how copies catch up](decisions/group-recovery.md)
- [Idle connections blocked clients and stopped servers](decisions/idle-connections.md)
- [Small writes of idle writers: no bypass, and no wait for wider stripes](decisions/idle-writers.md)
- [Rebuilding a damaged index](decisions/index-rebuild.md)
- [Fragments on the index members](decisions/index-weights.md)
- [Inode leases](decisions/inode-leases.md)
- [Leases for irregular acquisition](decisions/irregular-acquisition.md)
- [The kernel's cached size and pages](decisions/kernel-caches.md)
- [What a mount cannot change in the kernel](decisions/kernel-limits.md)
- [The primary's lease table](decisions/lease-table.md)
- [Assumptions about libraries and the kernel](decisions/library-assumptions.md)
- [Lookups and read-ahead](decisions/lookups-and-read-ahead.md)
- [Managers move by name](decisions/manager-addresses.md)
- [One job for each class of servers and sessions](decisions/manager-classes.md)
- [Where the manager keeps its state](decisions/manager-state.md)
- [Metadata backup and recovery](decisions/metadata-backup.md)
- [Checksums for metadata records](decisions/metadata-checksums.md)
- [The mount, the C API and the Python package](decisions/mount-and-api.md)
- [Appends through a mount](decisions/mount-appends.md)
- [The narrow index](decisions/narrow-index.md)
- [No mixed versions](decisions/no-mixed-versions.md)
- [A file outlives its name on every node](decisions/open-unlinked-files.md)
- [Stripe sets overlap](decisions/overlapping-sets.md)
- [A packed index](decisions/packed-index.md)
- [The default parity count](decisions/parity-count.md)
- [One client for every distribution](decisions/portable-client.md)
- [The library at exit and at fork](decisions/process-exit-and-fork.md)
- [Protections, the trash and sealed pages](decisions/protections-and-trash.md)
- [Closing a Python client beside `io` wrappers](decisions/python-wrappers.md)
- [A rack holds two fragments of a stripe](decisions/rack-slots.md)
- [The read path: cold reads, the readers' CPU time and small calls](decisions/read-path.md)
- [Refused bytes stay in the cache](decisions/refused-bytes.md)
- [Repair beside paced writers](decisions/repair-beside-paced-writers.md)
- [Repair in partial sums, with a guaranteed share](decisions/repair-in-partial-sums.md)
- [Fan-out or chain replication](decisions/replication-fan-out.md)
- [Splitting the client's router](decisions/request-routing.md)
- [Reserved space](decisions/reservations.md)
- [A restore of a directory returns one state](decisions/restore-one-state.md)
- [Copying references in pages](decisions/resync-pages.md)
- [A returning server gets only what it missed](decisions/returning-servers.md)
- [Revocable inode leases](decisions/revocable-inode-leases.md)
- [The rolling upgrade to format 3](decisions/rolling-upgrade.md)
- [One lock per node instead of shards](decisions/runtime-lock.md)
- [The second copy](decisions/second-copy.md)
- [Sessions without managers, and two time limits](decisions/session-limits.md)
- [Keeping an absent client's records](decisions/session-suspension.md)
- [Two sockets for each server, and reports only to used groups](decisions/shared-sockets.md)
- [Servers verify a file's layout](decisions/signed-layouts.md)
- [What a run of the simulator does and checks](decisions/simulator-runs.md)
- [Detecting slow targets](decisions/slow-targets.md)
- [Larger batches for slow writers](decisions/slow-writers.md)
- [The slowest requests](decisions/slowest-requests.md)
- [Round trips of small files, and the cost of small writes](decisions/small-files.md)
- [Small writes: combined at the primary, and converted behind the writers](decisions/small-writes.md)
- [A ledger for each disk's space](decisions/space-ledger.md)
- [One commit for each stripe](decisions/spans.md)
- [Copies must keep missing records as holes](decisions/sparse-copies.md)
- [The store's log and index](decisions/storage-layout.md)
- [The store's write path](decisions/storage-write-path.md)
- [Queues, retries and batches on the stripe path](decisions/stripe-back-pressure.md)
- [CPU time on the stripe path](decisions/stripe-byte-path.md)
- [Collecting stripes without slowing a survey](decisions/stripe-collection.md)
- [Stripes: where the built design differs from the plan](decisions/stripe-design.md)
- [One stripe maintainer](decisions/stripe-maintainer.md)
- [Repair of stripes](decisions/stripe-repair.md)
- [Holes and the end of the file](decisions/tail-lease.md)
- [A takeover waits for no dead server or etcd member](decisions/takeover-time.md)
- [The disk as the unit of storage](decisions/targets.md)
- [Verified index scans](decisions/verified-scans.md)
- [How a stalled writer is found](decisions/watching-writers.md)
- [Eager or batched write-back](decisions/write-back.md)
- [Write-once files](decisions/write-once.md)
- [Learning write patterns](decisions/write-patterns.md)

## Measurements

- [Applications beside CephFS](measurements/applications-beside-cephfs.md)
- [Baseline](measurements/baseline.md)
- [Details of the benchmark's method](measurements/benchmark-method.md)
- [One server with eight disks, and 24 GB/s](measurements/core-scaling.md)
- [The cost of the bug fixes since 0.4.0](measurements/cost-of-the-bug-fixes.md)
- [What the fixes of 0.3.0 cost a survey](measurements/cost-of-the-fixes.md)
- [What the redesigns of 0.4.0 cost a survey](measurements/cost-of-the-redesigns.md)
- [CPU for each saved byte in 0.4.0](measurements/cpu-per-byte.md)
- [CPU time per record, with the disk out of the way](measurements/cpu-per-record.md)
- [The virtual disk's throttle, and fair comparisons on it](measurements/disk-throttle.md)
- [Measurements of 0.1.0](measurements/earlier-measurements.md)
- [Independent audit of 0.3.0](measurements/final-audit.md)
- [The customer's 2 TB survey with stripes](measurements/fleet-2tb-stripes.md)
- [Series on 24 and 40 machines](measurements/fleet-40-servers.md)
- [Many machines with three replicas (0.1.0)](measurements/fleet-replicas.md)
- [Spans on 24 and 80 machines](measurements/fleet-spans.md)
- [Stripes on 6 to 160 machines](measurements/fleet-stripes.md)
- [From 6 to 320 servers](measurements/fleet.md)
- [Measurements of 0.2.0](measurements/measurements-0.2.0.md)
- [Measurements of release 0.3.0](measurements/measurements-0.3.0.md)
- [One machine with three replicas (0.1.0)](measurements/one-machine-replicas.md)
- [The cost of a hot primary, and CPU time with spans](measurements/primary-cost.md)
- [Each promise against recorded calls](measurements/promise-check.md)
- [Release 0.4.0 on one machine](measurements/release-0.4.0.md)
- [Repair on separate machines](measurements/repair-on-machines.md)
- [The rate of stripe repair](measurements/repair-rate.md)
- [Making 100,000 seeds pass in each mode](measurements/seed-sweeps.md)
- [The slow survey's cost in the servers](measurements/slow-survey-in-the-servers.md)
- [What the first seed sweeps with stripes found](measurements/stripe-sweeps.md)
- [The survey's speed against the baseline](measurements/survey-speed.md)
- [System calls and wasted work in a survey](measurements/system-calls-and-wasted-work.md)
- [What testers checked after 0.4.0](measurements/testers-after-0.4.0.md)
- [Which tools work on mounts](measurements/tools-on-mounts.md)
- [The uneven fleet and 2,000 writers on an idle machine](measurements/uneven-fleet-and-storms.md)
- [Wake-ups and cache misses in the servers](measurements/wake-ups-and-cache-misses.md)
- [Where the time of the 2 TB survey goes](measurements/where-the-time-goes.md)
- [The tail of `write`](measurements/write-latency.md)
- [The cost of write-once and a quota](measurements/write-once-and-quota-cost.md)

## Bugs: certificates

- [`seamfs authorize` gave other access than its arguments said](bugs/certificates/authorized-paths.md)
- [A client named `server-room` counted as a server](bugs/certificates/client-named-like-a-server.md)
- [A client changed the files of another installation](bugs/certificates/client-of-another-installation.md)
- [A client stayed read-only after its certificate was restored](bugs/certificates/client-stays-read-only.md)
- [A disk of another installation was accepted](bugs/certificates/disk-of-another-installation.md)
- [Exchanged addresses erased stripes](bugs/certificates/exchanged-addresses.md)
- [A mount with admin.toml hung](bugs/certificates/mount-with-admin-certificate.md)
- [After a renewal, `revoke` acted on the wrong certificate](bugs/certificates/revocation-after-a-renewal.md)
- [`revoke` reports success for a manager's serial number](bugs/certificates/revocation-of-a-manager-serial.md)
- [A running node kept the ticket keys of its replaced private key](bugs/certificates/ticket-keys-outlive-renewal.md)
- [`authorize`, `revoke` and `init` reported success without a proof](bugs/certificates/unproven-names-and-serials.md)
- [A wrong certificate file stopped a running server](bugs/certificates/wrong-certificate-stops-a-server.md)

## Bugs: copy

- [Another file overwrote the copy of a sealed survey](bugs/copy/another-file-overwrote-a-copy.md)
- [Attributes were dropped with exit status 0](bugs/copy/attributes-were-dropped.md)
- [Three known issues of copies](bugs/copy/followers-and-losses.md)
- [A copy trusted the paths and modes of a tree that other users change](bugs/copy/hostile-local-trees.md)
- [A copy kept the old bytes of a mapped source](bugs/copy/mapped-source.md)
- [`copy` and `verify` saw neither seals nor installations through a mount](bugs/copy/mount-hides-seal-and-installation.md)
- [An error at the close of standard output was ignored](bugs/copy/output-was-not-closed.md)
- [A resumed copy succeeded although its bytes were overwritten](bugs/copy/overwritten-during-an-interruption.md)
- [A follower kept the same replaced bytes at each retry](bugs/copy/refused-overwrite-filled-the-destination.md)
- [A copy of 0.4.0 was refused from another mount](bugs/copy/released-copy-refused-from-another-mount.md)
- [`--repair` left zeros, or destroyed replaced bytes](bugs/copy/repair-left-zeros.md)
- [The restore of a killed follower's copy was refused as another file](bugs/copy/restore-of-a-killed-follower-is-refused.md)
- [A restored file that is copied through a mount loses its later attributes](bugs/copy/restored-file-in-a-mount-loses-later-attributes.md)
- [Keys and replies of S3 that the copy did not expect](bugs/copy/s3-keys-and-replies.md)
- [Salvage stopped at the first damage, or forgot it](bugs/copy/salvage-stopped-at-damage.md)
- [`copy` exited with 0 for an incomplete destination](bugs/copy/success-was-assumed.md)
- [`verify` and `copy` succeeded without a checked second copy](bugs/copy/success-without-a-second-copy.md)
- [Entries of a tree were lost without an error](bugs/copy/tree-entries-were-lost.md)
- [`--undo-since` returned wrong bytes](bugs/copy/undo-returned-wrong-bytes.md)
- [Valid copies were refused](bugs/copy/valid-copies-were-refused.md)
- [A copy failed in a write-once directory, and a restore lost write-once](bugs/copy/write-once-directory.md)

## Bugs: libraries

- [`seamfs_chown` undid another node's change](bugs/libraries/chown-reverts-other-changes.md)
- [The requests of an `O_SYNC` batch showed success after a failed sync](bugs/libraries/failed-sync-of-a-batch.md)
- [`follow` took a slow reply for a missing record, and blocked during outages](bugs/libraries/follow-takes-silence-for-a-hole.md)
- [`follow()` waited at the end of a sealed file](bugs/libraries/follow-waits-at-a-seal.md)
- [`follow` yielded records that were truncated 5 s earlier](bugs/libraries/follow-yields-truncated-records.md)
- [Closing a compressed `seamfs://` file hid a loss](bugs/libraries/fsspec-compressed-close-hides-a-loss.md)
- [`glob` omitted a whole directory](bugs/libraries/fsspec-glob-omits-a-directory.md)
- [fsspec's `mv` removed files that it had not copied](bugs/libraries/fsspec-move-removed-files.md)
- [The fsspec driver read 5 MiB for each line](bugs/libraries/fsspec-reads-a-block-for-each-line.md)
- [zarr's overwrite kept old chunks](bugs/libraries/fsspec-removal-stops-at-a-missing-entry.md)
- [The library ignored the umask](bugs/libraries/ignored-umask.md)
- [An infinite timeout raised `OverflowError` in Python](bugs/libraries/infinite-timeout-overflows.md)
- [`seamfs_lstat` refused a link with a trailing slash](bugs/libraries/lstat-with-trailing-slash.md)
- [OpenSSL was cleaned up before the last writes at exit](bugs/libraries/openssl-cleanup-at-exit.md)
- [`pread_wait` timed out on saved bytes](bugs/libraries/pread-wait-of-saved-bytes.md)
- [Python: the position in mode a](bugs/libraries/python-append-position.md)
- [`pwrite_batch` stored a generator's last record at every offset](bugs/libraries/python-batch-reused-buffer.md)
- [Client.close() dropped a wrapper's bytes](bugs/libraries/python-buffered-write-during-close.md)
- [`Client.close()` beside `open()` crashed the interpreter](bugs/libraries/python-close-beside-open.md)
- [Python: a close in a signal handler, or after Ctrl-C, hung](bugs/libraries/python-close-in-signal-handler.md)
- [Make a concurrent Python close wait for the first](bugs/libraries/python-concurrent-close.md)
- [Two concurrent writes of a Python file used one position](bugs/libraries/python-concurrent-writes-shared-a-position.md)
- [Python dropped the last writes at exit](bugs/libraries/python-exit-drops-writes.md)
- [Make gather_saved wait if timeout is None](bugs/libraries/python-gather-saved-holes.md)
- [After Ctrl-C, a confirmed append was dropped](bugs/libraries/python-interrupt-drops-next-append.md)
- [Ctrl-C in a text write drops earlier text](bugs/libraries/python-interrupt-drops-pending-text.md)
- [Ctrl-C made a buffered append appear twice](bugs/libraries/python-interrupt-repeats-append.md)
- [A wrapper counts as closed before its bytes are saved](bugs/libraries/python-wrapper-closed-before-its-save.md)
- [Wrappers that stayed open at exit lost accepted bytes](bugs/libraries/python-wrapper-open-at-finalization.md)
- [Restore checks the user of the connection](bugs/libraries/restore-after-seteuid.md)
- [A failure to start a thread left all signals blocked](bugs/libraries/signals-blocked-at-the-thread-limit.md)
- [Fatal signals that did not end a blocked call](bugs/libraries/signals-that-dump-core.md)
- [Bytes in a stdio buffer are not saved at exit](bugs/libraries/stdio-buffer-at-exit.md)
- [`pthread_cancel` in a call aborted the process](bugs/libraries/thread-cancellation.md)
- [An unrequested lookup lease aborts the client](bugs/libraries/unrequested-lookup-lease.md)
- [A batch of waiting reads multiplied its timeout](bugs/libraries/wait-batch-multiplies-timeout.md)
- [A Python worker that a thread has forked loses late writes](bugs/libraries/worker-forked-by-a-thread.md)
- [zarr read zeros through `seamfs://`, and saved them](bugs/libraries/zarr-takes-errors-for-missing-chunks.md)

## Bugs: metadata

- [`backup` replaced the last backup with empty metadata](bugs/metadata/backup-of-a-lost-store.md)
- [A blank server that started first blocked a recovery and stopped the clients](bugs/metadata/blank-server-before-recovery.md)
- [etcd never started on a starved machine](bugs/metadata/cold-start-on-a-starved-machine.md)
- [An etcd directory with a damaged log could be deleted](bugs/metadata/damaged-etcd-log-is-deleted.md)
- [Defragmentation crashed etcd on a nearly full disk](bugs/metadata/defragmentation-crashes-etcd.md)
- [A drain left every metadata backup on the drained servers](bugs/metadata/drain-leaves-the-only-backup.md)
- [etcd's certificate expired without a warning](bugs/metadata/etcd-certificate-expires-unnoticed.md)
- [etcd's discovery stalled cold starts](bugs/metadata/etcd-discovery-stall.md)
- [Every probe of etcd began with a TLS handshake](bugs/metadata/etcd-probes-reconnect.md)
- [Two managers on each other's etcd directories have no stable leader](bugs/metadata/exchanged-etcd-directories.md)
- [An etcd directory of another installation](bugs/metadata/foreign-etcd-directory.md)
- [An idle connection hid a restarted manager for 20 s](bugs/metadata/idle-standby-connection.md)
- [Timeouts against a large etcd database](bugs/metadata/large-etcd-database.md)
- [Records with extended attributes exceeded a transaction](bugs/metadata/large-records-exceed-a-transaction.md)
- [Recognizing an old etcd state after the cluster has resumed](bugs/metadata/late-revision-reports.md)
- [A layout that was derived without some disks stayed wrong](bugs/metadata/layout-from-missing-disks.md)
- [`local up` returned before the third etcd member](bugs/metadata/local-up-before-etcd.md)
- [An MTU mismatch on the leading manager's link stops all managers](bugs/metadata/mtu-mismatch-at-the-leader.md)
- [A recovery from an old file overwrote newer backups](bugs/metadata/old-backup-file.md)
- [The member with the only etcd log stopped before its peers could join](bugs/metadata/only-etcd-log-stops-too-early.md)
- [A new manager trusted an outdated set of open files](bugs/metadata/outdated-saved-open-files.md)
- [An old quorum beside a paused etcd member](bugs/metadata/paused-etcd-member.md)
- [A recovery adds removed servers to a stripe set](bugs/metadata/recovery-adds-removed-servers-to-a-stripe-set.md)
- [A client read old bytes after a recovery with a lowered session timeout](bugs/metadata/recovery-after-a-lowered-session-timeout.md)
- [A recovery from a file claims changes that it lacks](bugs/metadata/recovery-from-a-file-claims-exactness.md)
- [A recovery left a running server marked as removed](bugs/metadata/recovery-leaves-a-running-server-removed.md)
- [A recovery restored a deleted name and lifted a protection](bugs/metadata/recovery-restores-deleted-name.md)
- [A recovery without one server moved the whole trash to `lost+found`](bugs/metadata/recovery-revives-the-trash.md)
- [`recover` undid a revocation, and forgot the names of writers](bugs/metadata/recovery-undoes-a-revocation.md)
- [`recover` undid `accept-loss`, `remove-server`, `maintenance` and `evict`](bugs/metadata/recovery-undoes-accept-loss.md)
- [A recovery without two servers served old bytes](bugs/metadata/recovery-without-a-returned-server.md)
- [A recovery without one known and one new server served old bytes](bugs/metadata/recovery-without-an-unknown-server.md)
- [A second recovery from a file ranked it wrongly](bugs/metadata/repeated-recovery.md)
- [An old etcd deleted a restored file](bugs/metadata/restored-file-expires-in-an-old-store.md)
- [Seed 73005055 made no progress after three of six servers were destroyed](bugs/metadata/seed-waits-for-remove-server.md)
- [Skipped revisions were forgotten after 32 terms](bugs/metadata/skipped-revisions-are-forgotten.md)
- [Status was Healthy while both standby managers hung](bugs/metadata/status-ignores-hung-managers.md)
- [A recovery applied a finished truncate again](bugs/metadata/truncate-repeated-after-a-recovery.md)
- [A truncate stayed partly applied after a recovery](bugs/metadata/truncation-partly-applied-after-recovery.md)
- [Two empty etcd members elect each other](bugs/metadata/two-empty-etcd-members.md)
- [An unreadable state log counted as an empty one](bugs/metadata/unreadable-state-log.md)
- [A running etcd member without its manager](bugs/metadata/unsupervised-etcd-member.md)

## Bugs: mount

- [An append after a short append](bugs/mount/append-after-a-short-append.md)
- [An append landed on a lost record](bugs/mount/append-after-an-accepted-loss.md)
- [Large appends stall beside page reads and truncates](bugs/mount/append-beside-page-reads.md)
- [An append's count omitted saved bytes](bugs/mount/append-count-omits-saved-bytes.md)
- [An append erased an unreported loss](bugs/mount/append-erases-an-unreported-loss.md)
- [An untraced append to a wholly lost file starts at offset 1](bugs/mount/append-flag-after-a-total-loss.md)
- [An append through a failed handle returns an error but is saved](bugs/mount/append-through-a-failed-handle.md)
- [An append that fails with `ENOSPC` is saved later](bugs/mount/failed-append-saved-later.md)
- [File handles, the trash and pinned files](bugs/mount/file-handles-and-deleted-files.md)
- [The kernel kept an old mode or owner](bugs/mount/kernel-keeps-old-permissions.md)
- [A killed lock call blocked its file while the managers were absent](bugs/mount/killed-lock-call-blocks-writes.md)
- [A mount process that is killed while it drops pages never exits](bugs/mount/killed-mount-never-exits.md)
- [A killed `unlink` or `rename` removed a file that was saved later](bugs/mount/killed-removal-erases-later-write.md)
- [A killed process's write landed after its lock had ended](bugs/mount/killed-write-after-unlock.md)
- [A late release dropped the lock of a newer handle](bugs/mount/late-release-drops-lock.md)
- [A late reply to GETATTR validates old pages](bugs/mount/late-reply-validates-old-pages.md)
- [`link` of an existing file failed with `ENOENT`](bugs/mount/link-after-remote-links.md)
- [A lock makes `fstat` of a truncated file fail without managers](bugs/mount/lock-makes-fstat-fail-without-managers.md)
- [Lock waiters take all workers of a mount](bugs/mount/lock-waiters-take-all-workers.md)
- [Locks outlived their process at the limit of ranges](bugs/mount/locks-outlive-their-process.md)
- [One waiting file delayed all size refreshes](bugs/mount/one-file-delays-all-size-refreshes.md)
- [sendfile returned zeros beyond a truncate](bugs/mount/page-read-before-a-setattr-reply.md)
- [A pause of the mount process ended a large append](bugs/mount/paused-mount-ends-an-append.md)
- [A read-ahead and AIO writes waited for each other](bugs/mount/read-ahead-waits-for-aio-writes.md)
- [Splices, mappings and asynchronous reads end at a stale size](bugs/mount/reads-at-a-stale-size.md)
- [A refused read lock downgraded the caller's write lock](bugs/mount/refused-lock-downgrades.md)
- [A refused lock kept a closed descriptor's lock](bugs/mount/refused-lock-keeps-a-closed-lock.md)
- [An append failed with `ENOSPC` although bytes of it were saved](bugs/mount/retried-append-stored-twice.md)
- [`fstat` waits for a manager in a mount of a subdirectory](bugs/mount/root-without-managers.md)
- [`sendfile` reports the end of the file at lost bytes](bugs/mount/sendfile-after-an-accepted-loss.md)
- [Splices returned zeros beside an append after another node's truncate](bugs/mount/short-page-read-beside-an-append.md)
- [Shutdown lost accepted writes and kept locks](bugs/mount/shutdown-loses-accepted-writes.md)
- [A zeroed tail, then SIGBUS, beside a local writer](bugs/mount/size-ahead-of-the-kernel.md)
- [lseek and fstat needed the managers](bugs/mount/size-behind-the-root-lock.md)
- [Slow replies ended the wait for the inode after a lock](bugs/mount/slow-replies-end-the-wait-after-a-lock.md)
- [A deleted lock file has two holders](bugs/mount/stale-link-count-after-a-lock.md)
- [The mount command succeeded without a mount](bugs/mount/success-without-a-mount.md)
- [syncfs saves nothing on a default mount](bugs/mount/syncfs-saves-nothing.md)
- [A truncate and a page read wait for each other](bugs/mount/truncate-beside-page-reads.md)
- [A truncate between two pieces of an append](bugs/mount/truncate-inside-an-append.md)
- [Two classes were named seamfs::Request](bugs/mount/two-classes-named-request.md)
- [`umount` fails with `EBUSY` right after a remote rename](bugs/mount/umount-after-a-remote-rename.md)
- [A lazily unmounted process unmounted its successor](bugs/mount/unmount-of-the-next-mount.md)
- [RWF_APPEND at a stale size](bugs/mount/uring-append-into-a-hole.md)
- [A withdrawn append left a torn record](bugs/mount/withdrawn-append-leaves-a-torn-record.md)
- [A write into the range of a running append split its record](bugs/mount/write-into-a-running-append.md)

## Bugs: namespace

- [An absent writer's earlier write supersedes `utimens`](bugs/namespace/absent-writer-supersedes-utimens.md)
- [The audit log named the mount's user, and threads](bugs/namespace/audit-names-the-mount.md)
- [A concurrent chmod cancelled the removal of set-ID bits](bugs/namespace/chmod-cancels-a-set-id-removal.md)
- [chmod restores a replaced mtime](bugs/namespace/chmod-restores-a-future-mtime.md)
- [chown undid a concurrent chmod](bugs/namespace/chown-undoes-a-chmod.md)
- [open(O_CREAT) failed with ESTALE](bugs/namespace/create-beside-unlink.md)
- [Data files were taken for journals, and journals for data files](bugs/namespace/data-files-taken-for-journals.md)
- [`flock` of a directory is local to its mount](bugs/namespace/directory-flock-is-local.md)
- [A client's claim that a protected file is empty was trusted](bugs/namespace/empty-file-claim-is-trusted.md)
- [ESTALE after another node has moved a directory](bugs/namespace/estale-after-a-directory-move.md)
- [ESTALE while another node rotates a directory](bugs/namespace/estale-beside-a-directory-rotation.md)
- [fstat of a removed directory failed with ESTALE](bugs/namespace/fstat-of-a-removed-directory.md)
- [getcwd keeps the old path after another node's rename](bugs/namespace/getcwd-after-a-remote-rename.md)
- [getcwd fails in a directory that was moved from a busy parent](bugs/namespace/getcwd-fails-in-a-moved-directory.md)
- [Hard links across quotas](bugs/namespace/hard-links-across-quotas.md)
- [A late save changes no modification time](bugs/namespace/late-save-keeps-the-modification-time.md)
- [A name that is not UTF-8 aborted every manager](bugs/namespace/latin-1-name-aborts-managers.md)
- [Open MPI's readers left files that nobody could delete](bugs/namespace/lock-files-in-a-protected-directory.md)
- [A recovery revived the name of a deleted open file](bugs/namespace/name-of-a-deleted-open-file.md)
- [`..` of a directory that another node has moved](bugs/namespace/parent-of-a-moved-directory.md)
- [A prefetched file's attributes waited for themselves](bugs/namespace/prefetch-waited-for-itself.md)
- [A truncate does not confirm the size of a protected file](bugs/namespace/protected-file-after-an-accepted-loss.md)
- [A purge destroyed the file of another trash entry](bugs/namespace/purge-destroys-another-entry.md)
- [A renamed directory lists as empty](bugs/namespace/renamed-directory-lists-as-empty.md)
- [GNU tar under another name](bugs/namespace/renamed-tar.md)
- [A restore left old files beside new ones, or omitted long paths](bugs/namespace/restore-mixes-two-states.md)
- [`trash restore` returned 4 of 300 files and exited with 0](bugs/namespace/restore-omits-the-start-of-a-removal.md)
- [A seal that waited for space blocked `stat`](bugs/namespace/seal-blocks-size-queries.md)
- [`seal --check` sealed a file with holes](bugs/namespace/seal-check-beside-writers.md)
- [`seekdir` skipped names](bugs/namespace/seekdir-skips-names.md)
- [Set-ID bits survive another user's write](bugs/namespace/set-id-bits-survive-a-write.md)
- [Set-ID bits survived a write through a descriptor that root had opened](bugs/namespace/set-id-bits-survive-on-a-descriptor-of-root.md)
- [The removal of set-ID bits undid a concurrent chmod](bugs/namespace/set-id-removal-undoes-a-chmod.md)
- [A shrink of a protected file returned 0 and did nothing](bugs/namespace/shrink-of-a-protected-file.md)
- [Ownership was checked against outdated inodes](bugs/namespace/stale-ownership-checks.md)
- [A descriptor that was opened during a seal missed later growth](bugs/namespace/stale-size-after-unseal.md)
- [A stall of 2 s fails a lookup of a moved directory](bugs/namespace/stall-fails-a-lookup-of-a-moved-directory.md)
- [Two mounts both succeed in one rename](bugs/namespace/two-renames-succeed.md)
- [A wrong wall clock purged the whole trash](bugs/namespace/wall-clock-purges-the-trash.md)

## Bugs: replication

- [Replicas diverged after a primary adopted a newer chunk version](bugs/replication/adopted-chunk-version.md)
- [The list of affected files stopped at 256 and claimed to be complete](bugs/replication/affected-files-stop-at-256.md)
- [Clients served outdated bytes after lost disks had returned](bugs/replication/cache-after-accepted-loss.md)
- [fsync succeeded with both copies in one rack](bugs/replication/commit-in-one-rack.md)
- [A group of two waited if its newer copy had a corrupt chunk](bugs/replication/corrupt-chunk-in-a-group-of-two.md)
- [One corrupt extent stopped the rebuild of its group](bugs/replication/corrupt-extent-stops-a-rebuild.md)
- [The dry run of `accept-loss` reported no loss before it could know](bugs/replication/dry-run-hides-a-loss.md)
- [The record evicted the one truncate that an absent holder needed](bugs/replication/evicted-truncate-of-an-absent-holder.md)
- [A handover lost the finding that replicas differ](bugs/replication/finding-lost-at-a-handover.md)
- [A full list of findings covered too much, and then too little](bugs/replication/full-list-of-findings.md)
- [Full tails bypassed every demoted member at once](bugs/replication/full-tails-bypass-every-demoted-member.md)
- [`holes` called a file complete whose stripes were collected](bugs/replication/holes-after-a-group-loss.md)
- [`holes` and `seal --check` pass a record that is corrupt on all replicas](bugs/replication/holes-passes-a-corrupt-record.md)
- [A lagging member revived a finding that a truncate had ended](bugs/replication/lagging-member-revives-a-finding.md)
- [Bytes that a primary had lost could be overwritten in a write-once file](bugs/replication/lost-write-once-bytes.md)
- [A server that was down missed a scrub](bugs/replication/missed-scrub.md)
- [A missing stripe kept its file's other stripes from being collected](bugs/replication/missing-stripe-retains-the-others.md)
- [A drain deleted the intact replicas of reported files](bugs/replication/moves-of-differing-replicas.md)
- [An old disk passed for the member that lags](bugs/replication/old-disk-passes-for-the-lagging-member.md)
- [An old image of a missing disk counted as its return](bugs/replication/old-image-counts-as-the-missing-disk.md)
- [A read waited for all queued repairs](bugs/replication/read-behind-queued-repairs.md)
- [A read after `accept-loss` made a returned disk's copy be overwritten](bugs/replication/read-of-a-band-outranks-a-returned-disk.md)
- [The repair of a corrupt chunk copied the holes of a differing replica](bugs/replication/repair-copies-a-hole.md)
- [The documented repair of differing replicas did not repair them](bugs/replication/repair-of-differing-replicas.md)
- [A repair restores truncated bytes](bugs/replication/repair-restores-truncated-bytes.md)
- [A repaired survey could not be sealed with `--check`](bugs/replication/repaired-file-cannot-be-sealed.md)
- [Replicas that were damaged in different extents](bugs/replication/replicas-damaged-in-different-extents.md)
- [A resync dropped lost bytes of a chunk that had changed](bugs/replication/resync-drops-bytes-of-a-changed-chunk.md)
- [A resync revived a finding that a truncate had ended](bugs/replication/resync-revives-a-truncated-finding.md)
- [A resync skipped writes to a chunk that the backup had kept](bugs/replication/resync-skips-writes-to-a-kept-chunk.md)
- [Restarts deleted the last copies of a chunk that a primary had lost](bugs/replication/resync-spreads-a-lost-chunk.md)
- [A resync undid a completed truncate](bugs/replication/resync-undoes-a-truncate.md)
- [`salvage --all` fails above 2,000 files of uncertain layout](bugs/replication/salvage-all-file-limit.md)
- [A scrub erased findings that it could not check](bugs/replication/scrub-erases-unchecked-findings.md)
- [A scrub of three copies counted as a scrub of all](bugs/replication/scrub-omits-an-absent-holder.md)
- [A scrub without the differing member cleared its finding](bugs/replication/scrub-without-a-member-clears-its-finding.md)
- [The 17th recovery forgot a gap](bugs/replication/seventeenth-recovery-forgets-a-gap.md)
- [A move deleted a replica without comparing it](bugs/replication/surplus-copy-was-not-compared.md)
- [A returning server deleted the only intact copy](bugs/replication/surplus-copy-was-the-only-intact-one.md)
- [A truncate during a resync made a backup drop a lost reference](bugs/replication/truncate-during-a-resync-drops-a-lost-reference.md)
- [A truncate in thousands of groups never ended](bugs/replication/truncate-in-thousands-of-groups.md)
- [A server that was down at the upgrade made intact files unreadable](bugs/replication/upgrade-makes-intact-files-unreadable.md)
- [A write-once file guessed about bytes that it could not read](bugs/replication/write-once-bytes-that-cannot-be-read.md)

## Bugs: servers

- [A slow disk that writers avoided was not demoted](bugs/servers/avoided-disk-was-not-demoted.md)
- [A demoted disk throttled a cluster of four servers](bugs/servers/demoted-disk-among-four.md)
- [A short failure of a whole disk cost it its log](bugs/servers/disk-failure-ends-during-replay.md)
- [A blocked drain advised deleting an intact file](bugs/servers/drain-advice-omits-accept-loss.md)
- [A drain left the fragments of a lost group's stripes behind](bugs/servers/drain-after-a-lost-group.md)
- [A drain left the fragments of lost stripes behind](bugs/servers/drain-after-an-accepted-loss.md)
- [A pending drain blocked `accept-loss`](bugs/servers/drain-blocks-accept-loss.md)
- [A blocked drain completed when its server stayed down](bugs/servers/drain-of-a-stopped-server.md)
- [Another server's disk disabled an intact disk](bugs/servers/foreign-disk-index.md)
- [A halted disk left a pending channel open](bugs/servers/halt-leaves-a-pending-channel-open.md)
- [A new primary's handshakes delayed fsync for seconds](bugs/servers/handshakes-delay-a-new-primary.md)
- [Harmless demotion](bugs/servers/harmless-demotion.md)
- [A disk that hung in a RocksDB flush stopped the other disks](bugs/servers/hung-flush-stops-other-disks.md)
- [A hung read went unnoticed while other reads completed](bugs/servers/hung-read-beside-other-reads.md)
- [Peers refused every idle link probe](bugs/servers/idle-link-probes-refused.md)
- [After a full restart, the loss of one server blocked repair and collection](bugs/servers/later-failure-counts-as-absent-disk.md)
- [The loss of a rack with most servers stopped half of the groups](bugs/servers/loss-of-a-large-rack.md)
- [`seamfs maintenance` passed right after other servers had died](bugs/servers/maintenance-beside-silent-servers.md)
- [Status was healthy while one rack had several of a group's replicas](bugs/servers/maintenance-of-a-rack-with-two-replicas.md)
- [A new disk inherited the drain of a removed one](bugs/servers/new-disk-inherits-a-drain.md)
- [A late server stopped the upgrade from format 1](bugs/servers/new-groups-during-an-upgrade-from-format-1.md)
- [Noise demoted half of the servers](bugs/servers/noise-demotes-half-of-the-servers.md)
- [Overload must not look like failure](bugs/servers/overload-cascade.md)
- [After a restart of all servers, peers reported each other](bugs/servers/peers-report-a-busy-listener.md)
- [A power loss counted as a slow link](bugs/servers/power-loss-counted-as-a-slow-link.md)
- [Record locks turned one restart into endless failovers](bugs/servers/record-locks-prevent-failover.md)
- [The refusal of a channel was lost](bugs/servers/refusal-of-a-channel-was-lost.md)
- [`remove-server` called a dead server up](bugs/servers/remove-server-refuses-a-dead-server.md)
- [A second process replaced a running server at a manager failover](bugs/servers/second-process-wins-a-failover.md)
- [Status named a slow link only about half of the time](bugs/servers/slow-link-is-not-named.md)
- [A group stalls beside a running drained server](bugs/servers/stalled-group-beside-a-drained-server.md)
- [Drained servers that stop together](bugs/servers/stopped-drained-servers.md)
- [One unreadable sector prevented every start](bugs/servers/unreadable-sector-at-start.md)
- [The upgrade's health check could not pass after a server had been removed](bugs/servers/upgrade-gate-with-a-removed-server.md)
- [A channel's window never shrank under overload](bugs/servers/window-grows-under-overload.md)

## Bugs: sessions

- [A client that only waited for a lock lost its session](bugs/sessions/absent-lock-waiter-loses-its-session.md)
- [An append replaced another node's synced write](bugs/sessions/append-replaces-a-queued-write.md)
- [Without managers, one broken link hides a write](bugs/sessions/broken-link-without-managers.md)
- [A truncate under a lost lock erased the next holder's bytes](bugs/sessions/change-under-a-lost-lock.md)
- [A client that reaches one server and no manager blocks other nodes](bugs/sessions/client-reaches-one-server-and-no-manager.md)
- [Concurrent batch writes ended their session](bugs/sessions/concurrent-batches-end-session.md)
- [`fstat` succeeded on a handle whose session had ended](bugs/sessions/fstat-across-a-session-end.md)
- [A new primary did not wait for a client that had resumed](bugs/sessions/grace-period-skips-resumed-client.md)
- [Idle clients that each miss one server block all writers](bugs/sessions/idle-clients-block-writers.md)
- [ESTALE while the kernel ignored every smaller size](bugs/sessions/ignored-size-replies.md)
- [A client that reached only the managers kept its locks](bugs/sessions/isolated-lock-holder.md)
- [A large read ended before an accepted write](bugs/sessions/large-read-ends-at-a-hole.md)
- [A leading manager that no client reaches does not resign](bugs/sessions/leader-unreachable-for-clients.md)
- [A lock beyond the maximum file size fails](bugs/sessions/lock-beyond-the-maximum-file-size.md)
- [A lock holder that misses three servers, but not most, keeps its locks](bugs/sessions/lock-holder-misses-three-servers.md)
- [A lock test ended an absent writer's session](bugs/sessions/lock-test-ends-session.md)
- [A loss of refused bytes was forgotten](bugs/sessions/lost-bytes-of-a-closed-file.md)
- [Another process's overwrite erases the writer's loss report](bugs/sessions/overwrite-erases-the-writers-loss-report.md)
- [A poll waits too long for an absent writer, or for two batches](bugs/sessions/poll-waits-too-long.md)
- [A killed writer kept its rate](bugs/sessions/rates-of-a-dead-client.md)
- [Cached reads of a sparse file made writes fail](bugs/sessions/read-leases-block-writes.md)
- [A restarting server blocked a dead client's bytes](bugs/sessions/restarts-block-the-fence.md)
- [A primary without a manager hid a returned client's write](bugs/sessions/returned-client-hidden.md)
- [A slow path from one primary is no longer bypassed](bugs/sessions/slow-path-from-one-primary.md)
- [fsync over a slow uplink livelocks](bugs/sessions/slow-uplink-livelock.md)
- [A slow writer was named late](bugs/sessions/slow-writer-is-named-late.md)
- [A truncate that removes no byte erases an unreported loss](bugs/sessions/truncate-erases-an-unreported-loss.md)
- [A disconnect released locks while a truncate was running](bugs/sessions/truncate-outlives-a-disconnect.md)
- [A pending truncate outlived its caller's lock](bugs/sessions/truncate-outlives-its-lock.md)
- [Truncates of other files ended an absent client's session](bugs/sessions/truncates-of-other-files-end-a-session.md)
- [Two broken links hid a write in a small cluster](bugs/sessions/two-broken-links.md)
- [A waiting read returned a torn record](bugs/sessions/waiting-read-keeps-old-chunk.md)
- [A write released its own lease](bugs/sessions/write-released-its-own-lease.md)
- [Reads miss the writes of a client that misses half of the running servers](bugs/sessions/writer-misses-half-of-the-servers.md)

## Bugs: space

- [The list of affected files omitted the trash](bugs/space/affected-files-omit-the-trash.md)
- [A writer waited without `ENOSPC` while another overwrote](bugs/space/churn-hides-enospc.md)
- [A server that kept restarting purged the trash](bugs/space/crash-loop-purges-the-trash.md)
- [Small overwrites blocked other writers on a full cluster](bugs/space/crops-hide-enospc.md)
- [Deleted bytes in the tail segment did not become free](bugs/space/deleted-bytes-in-the-tail-segment.md)
- [The advice of a waiting drain omitted the trash](bugs/space/drain-advice-omits-the-trash.md)
- [The trash did not yield to reservations after a drain](bugs/space/drained-server-keeps-the-trash.md)
- [One full disk blocked the repair of stripes](bugs/space/full-disk-blocks-stripe-repair.md)
- [Concurrent large appends take reserved space](bugs/space/large-appends-take-a-reservation.md)
- [An open deleted file counted as free space](bugs/space/open-deleted-file-is-free-space.md)
- [Other programs' bytes made an empty cluster purge its trash](bugs/space/other-programs-purge-the-trash.md)
- [Fast overwrites purged the trash](bugs/space/overwrites-purge-the-trash.md)
- [A reserved file's overwrites released its space to other files](bugs/space/overwrites-release-a-reservation.md)
- [A partly saved append blocks on full disks](bugs/space/partly-saved-append-blocks-on-full-disks.md)
- [An absent server purged the trash](bugs/space/reboot-purges-the-trash.md)
- [The long batches of a reserved file exceed its quota](bugs/space/reserved-batches-exceed-a-quota.md)
- [A reserved file takes another file's reservation](bugs/space/reserved-file-takes-another-reservation.md)
- [A restore put 60 MB into a quota of 2 MB](bugs/space/restore-exceeds-a-quota.md)
- [A refused second process made the manager purge files from the trash](bugs/space/second-process-purges-the-trash.md)
- [Many small reserved files need the managers](bugs/space/small-reserved-files-need-the-managers.md)
- [The trash was purged early on four servers](bugs/space/trash-is-purged-early-on-four-servers.md)
- [The trash purged a file whose size was unknown](bugs/space/trash-purges-lost-file.md)
- [A truncate inside refused bytes froze the file](bugs/space/truncate-inside-refused-bytes.md)
- [A truncate of refused bytes waits during an upgrade](bugs/space/truncate-of-refused-bytes-in-an-upgrade.md)
- [A handle inherited the loss from its own `O_TRUNC`](bugs/space/truncating-open-after-enospc.md)
- [The loss of one of three servers purged the trash](bugs/space/two-domains-have-no-capacity.md)
- [Unequal racks overstated the capacity](bugs/space/unequal-racks-overstate-capacity.md)
- [A waiting append blocks a reserved file of the same client](bugs/space/waiting-append-blocks-a-reserved-file.md)

## Bugs: stripes

- [Overwrites filled the disks while one server was down](bugs/stripes/absent-backup-stops-collection.md)
- [A search could miss a reference that arrived during it](bugs/stripes/close-of-several-chunks.md)
- [Collection deletes a stripe that the backups refer to](bugs/stripes/collection-of-a-stripe-that-backups-refer-to.md)
- [A column update took healthy servers down](bugs/stripes/column-update-of-a-stripe.md)
- [A client could replace the saved records of its own session in a write-once file](bugs/stripes/conflicting-fragment.md)
- [A disk was "repairing" for good](bugs/stripes/corrupt-fragment-of-a-retained-stripe.md)
- [Repair deleted the corrupt fragments of a retained stripe](bugs/stripes/corrupt-fragments-of-a-retained-stripe.md)
- [A dead writer's stripe stayed one fragment short](bugs/stripes/duplicate-blocks-a-completion.md)
- [Status counted stripes with a duplicate as lacking a fragment](bugs/stripes/duplicates-counted-as-missing.md)
- [A flush that outlasted an accepted loss was saved by a stride that no group stored](bugs/stripes/flush-by-a-lost-stride.md)
- [Overwritten stripes stayed after a full stop with an empty disk](bugs/stripes/full-stop-retains-overwritten-stripes.md)
- [A heartbeat hides that a writer waits for its reader](bugs/stripes/heartbeat-hides-a-stall.md)
- [Complete sets listed their fragments without pause](bugs/stripes/idle-passes-list-without-pause.md)
- [The primary's wait for idle writers tripled the fsync of writers in lockstep](bugs/stripes/idle-wait-slows-lockstep-writers.md)
- [`accept-loss` never completed for a lost stripe with dead bytes](bugs/stripes/loss-of-overwritten-stripes.md)
- [`seamfs maintenance` called a stop safe while another server was down](bugs/stripes/maintenance-after-another-failure.md)
- [Old copies of disks with fragments](bugs/stripes/old-fragment-disks.md)
- [Parity was computed from a wrong data fragment](bugs/stripes/parity-from-wrong-data.md)
- [A rewrite after an accepted loss outranked returned disks](bugs/stripes/rewrite-after-an-accepted-loss.md)
- [A rewrite outranked a returned disk in a group without a recorded loss](bugs/stripes/rewrite-without-a-recorded-loss.md)
- [A scrub ended silently at a restart](bugs/stripes/scrub-ends-at-a-restart.md)
- [Passes that skip files postponed the pass that reads all rows](bugs/stripes/starved-full-pass.md)

## Bugs: tests

- [An append that a test expected to wait had already ended](bugs/tests/append-did-not-wait.md)
- [Bounding the checkers' excuses](bugs/tests/checker-excuses.md)
- [Independent review of the checkers and of the changed tests](bugs/tests/excuse-review.md)
- [Fault tests on real processes: design and findings](bugs/tests/fault-test-findings.md)
- [Tests of set-ID bits and moved directories failed after a stall](bugs/tests/mount-tests-depend-on-timeouts.md)
- [The checker rejected a loss in a group that kept one of four members](bugs/tests/one-of-four-members-remains.md)
- [Tests of the known issues, and smaller inefficiencies](bugs/tests/open-findings.md)
- [A protobuf map on an arena crashed the servers under TSan](bugs/tests/protobuf-map-under-tsan.md)
- [Recovery tests assumed prompt servers and one leading manager](bugs/tests/recovery-tests-assume-timely-nodes.md)
- [The sanitized suites exhausted the memory together](bugs/tests/sanitized-suites-exhaust-memory.md)
- [A test removed segments while their server audited them](bugs/tests/segments-removed-beside-an-audit.md)
- [Two errors of the simulated operator](bugs/tests/simulated-operator-errors.md)
- [The simulator: its model and what it found](bugs/tests/simulator-findings.md)
- [A test's inline bytes became a stripe under load](bugs/tests/small-batch-became-a-stripe.md)
- [Tests assumed that one fill leaves a cluster full](bugs/tests/tests-assume-a-full-cluster.md)
- [Tests injected faults while a server was out of sync](bugs/tests/tests-assume-in-sync-servers.md)
- [Four tests assumed a fast machine](bugs/tests/tests-assume-timely-steps.md)
- [Tests failed when machine load caused a demotion](bugs/tests/tests-depend-on-demotions.md)
- [The test of two destroyed servers failed on a cluster that was not healthy](bugs/tests/two-server-test-without-a-healthy-cluster.md)
- [Six safety checks had no test](bugs/tests/untested-safety-checks.md)
