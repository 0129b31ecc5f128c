# Overwritten stripes stayed after a full stop with an empty disk

- **Found by** a tester, a model, as a lead. `CollectsOverwrittenStripesAfterAFullStopWithAnEmptyDisk` reproduces it.
- **Symptom.** Overwrites freed none of the stripes from before the stop, and status said Healthy.
- **Cause.** A group that recovers without one of its disks keeps the stripes that this disk may refer to, until it returns or an operator runs
  `accept-loss`. An erased disk never returns, and nothing asked for the command.
- **Fix.** While a group has such a gap, its primary records the byte ranges that clients overwrite or truncate in older files, and returns them
  with each Close. A stripe whose bytes are all among them is obsolete in every history, and is deleted. A note in status names the groups.

| Rejected | Why |
|---|---|
| End the retention at the group's first write, after which `accept-loss` prefers the present history | It was built, and it freed the space. But an unrelated write then erases the only copy of a saved write that two rolled-back disks lack, against P9 |
| Only a warning that asks for `accept-loss` | One empty disk is within the fault model, which needs no operator |
| Use the primaries' reports of cropped stripes | They are hints, and a truncate reports every stripe of the file |
| Compare the versions of the covering extents | A rewrite raises the version of bytes that may be older than the stripe |
| No retention if two witnesses agree | Both can lack the last write, as in `KeepsStripeThatAbsentDiskMayReferTo` |

- **Limit.** Stripes that were dead at the stop, that are only partly overwritten, or whose overwrite spans a failover stay until `accept-loss`.
  They are at most the stripes that existed at the stop.

A tester (a model) found by reading that a truncation which a metadata recovery resumes recorded its range even if it had finished, although later writes may be in it.
Such a truncation now records nothing, which can only retain stripes. We did not reproduce the case, and it has no test.
