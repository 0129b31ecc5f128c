# The trash was purged early on four servers

- **Found by** a developer, a model, by reading, and reproduced in the simulator with rewritten space reports.
- **Symptom.** Four large disks were 60% full, and the manager purged the trash to make space for a rebuild. If they held replicas,
  as after small writes, three of them had enough space up to 72%.
- **Cause.** `find_rebuild_shortfall` takes all stored bytes for stripes of 2 + 2, which three servers would have to store as three
  copies. A disk's report does not tell replicas from fragments.
- **Fix.** The trash gives way for a rebuild only by as much as replicas would not fit either. The warning in the status is unchanged.
- **Failed attempt.** The first fix moved the threshold but kept the amount for stripes. An independent tester, a model, found that
  it would then purge up to half of all stored bytes at once.
- **Tests.** `ReservedTrashTest.TrashStaysWhileReplicasWouldFitARebuild` failed without the fix.
  `MinRebuildShortfallCountsOnlyReplicasThatDoNotFit` fails with the amount for stripes.
- **Cost.** Without a spare failure domain, the trash can hold space that a rebuild of stripes needs. On four servers it is then purged at 72%, or during
  that rebuild, when less than a tenth of the other disks is free.
