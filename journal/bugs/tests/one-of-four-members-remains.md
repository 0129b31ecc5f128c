# The checker rejected a loss in a group that kept one of four members

- **Symptom.** `--faults metadata_loss --seed 985` reported "wrong size after a metadata loss" on 98476e56. The size query failed with `EIO`.
- **Cause.** Three members of group 0 restarted on blank disks, were filled and joined the in-sync set. Then those disks were removed, and etcd was recovered
  from a backup. The fourth member had every write but could not prove it, because the other three could have continued without it. `accept-loss` therefore
  recorded a loss, as [R6 and R8](../../../docs/internals/replication.md#missing-and-old-disks) require. The checker expected a loss only if all members were removed.
- **Fix.** The checker also accepts `EIO` for a group of four with exactly one remaining disk. The operator then runs
  `salvage`, after which every saved record of such a group must be exact, and so must the size of a file none of whose groups lost all disks.
  The first version skipped that check if any other group had no disk. The product is unchanged.
