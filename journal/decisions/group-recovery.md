# Who changes the in-sync set, and how copies catch up

## The manager does not remove members

The first plan had the planner drop a failed server from the in-sync set in the update that marks it
down. On paper that breaks a cold start with one server missing: in a power loss the manager may
mark one server down before it stops itself, the set shrinks to two, and if one of those two stays
away the group is stuck although two complete copies are running. So only a primary that has reached
the remaining members asks for the change. It costs one more etcd transaction per failover, which
overlaps the wait for the old lease. It also solves a partition between just two servers, for which
the manager never gets two reports.

Each accepted request starts a new epoch, so it is a compare-and-swap. The peer protocol is keyed by
the lease epoch instead, which is why the failure of a backup needs no new seal.

## No pull path

A restarted primary may find that another member is newer. Copying towards the primary would have
been a second resync mechanism. It hands the group over instead, and balancing moves it back later.

## A version is a lower bound

Marking a member "incomplete" during a resync looked natural, but after a cold start the newest
member resyncs both others at once, and the loss of its disk would then leave no complete copy,
although both hold everything that was committed. A resync therefore leaves the version alone and
clears only an "exact" flag. The member still counts with its old version.

## Corrupt chunks

A repair first demanded a replica with the same chunk version. The simulator found 2 seeds in 20,000
in which one rotten extent and a restart stopped a group for good: the chunk also had an uncommitted
write that only the primary held. Now a repair merges the tail, and a restarted primary in that
position leaves the in-sync set.

With an in-sync set of two the case remains. Bit rot in `tests/replication` reached it within the
first 200 seeds in each of six runs. Taking the other member's chunk is right unless its disk is
old, and nothing can prove that it is not, so the group waits for the operator. Matching single
extents by checksum would make the case rarer, but not cover rot in the uncommitted write itself.

## Do the tests see the rules?

With one rule disabled, the first failing seed of `RandomFaultsTest` (before bit rot was added) was 1
for R1, 20 for R2, 211 for R3, 1 for R4 and 7 for R5. With all enabled, 9,000 seeds passed.

## Cold start

A cold start compares chunk versions only in groups whose members stopped at different versions. With
a 2 TB sparse file of 2,002,000 chunks on six servers, and all processes killed in mid-write,
`seamfs local up` served after 5.5 s with 20 resyncs (one run, load average 50). The chunks had one
extent of 64 bytes each and the index was in the page cache, so a real survey will be slower.

## A corrupt chunk on a primary that stayed up

Seed 2001181 was the only failure in the third sweep of 100,000 seeds. The in-sync set was {A, B}. A wrote a
chunk without committing and lost power. B took over with rot in that chunk. B could not copy the chunk to A,
and could not repair it, because A's version was newer. It could not hand over either: A had restarted, and B's
epoch marker made B the newest.

B now accepts A's chunk if its version continues B's recovered log in the same epoch and nothing is committed
in B's lease epoch. That is a roll-forward of one chunk. Handing over to A was rejected: A would hand back.

## Bit rot that looks like a torn write

Replay drops a damaged frame above the last watermark, and all later ones. The server then has a prefix of its
log, which is exactly an old disk. A committed write is on every in-sync member, and recovery takes the newest of
at least two, so the write is lost only if the other member is damaged too.
`BitRotInLastFrameLosesNothingWhicheverTwoServersRestart` cuts the power right after a commit, for each damaged
server, each partner, and both payload and header. It checks that the replica has lost the write and does not
serve alone, and that the pair returns the write. No change was needed.

## A minimum share for resyncs

The window of 8 copies, each followed by a pause, is a fixed number of bytes per round trip, so its share fell
as the clients' queue grew. With 192 MiB of writes in flight in the simulator, 31 copies took 937 writes of
1 MiB (3%). Every 8 MiB of writes now entitle the resync to one step beyond the window, and the same copies take at
most 256 writes. Steps within the window use up the entitlement, so a lightly loaded cluster behaves as before.

## Two restarted members and a corrupt chunk, reconsidered

Still left to the operator. If the rot is in the write that only the newer copy has, two histories leave the same
disks: the write was never committed, or it was and the other disk is old. Rot in that disk's last frame makes it
old too, so taking its chunk could silently drop an acknowledged write. If the rot is in an older extent, a repair by
matching checksums would be sound. It needs the store to list stored checksums, and was not built.
