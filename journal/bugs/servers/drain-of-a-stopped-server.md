# A blocked drain completed when its server stayed down

- **Found by** a reviewer of the drain code, a model.
- **Symptom.** Three of eight servers were given up, and the drain of a fourth waited for a destination for fragments of lost stripes.
  Once that server had been down for `replacement_timeout_s`, `drain --wait` and `status` exited with 0, although nothing had been copied.
- **Cause.** Repair lists only running members, so it no longer saw those fragments, and the manager removed every member that was
  down and out.
- **Fix.** While a draining member is down, each lost or retained stripe blocks the drain, and the manager keeps the member until
  `remove-server` or `drain --cancel`. Status names these remedies.
- **The same mistake elsewhere.** The drain of a disk that was out already succeeded at once. It is now refused while stripes are lost.
- **Tests.** `BlockedDrainOfAStoppedServerWaitsForItsRemoval` and `DrainOfAReplacedDiskIsRefusedWhileStripesAreLost`.
- **Cost.** Such a drain needs an operator even if the disk has none of these fragments.
