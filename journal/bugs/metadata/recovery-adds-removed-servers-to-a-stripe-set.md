# A recovery adds removed servers to a stripe set

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After an inexact `recover`, servers that were drained and removed earlier are members of the stripe sets again. If they are
  more than `parity_count`, status reports missing disks and asks for `accept-loss`, and `holes` fails until then. No record is lost.
- **Cause.** Without a current map, `recover_stripe_sets` adds every absent target to every set, because the lost history may have
  stored fragments on it. A removed server stays in the map as an absent target.
- **Fix.** Removed targets are left out. One that the lost history has used again joins the set when it reports its fragments, like a
  server that this history has added.
- **Test.** `StripeRecoveryTest.RemovedServersDoNotRejoinASet`.
- **Limit.** Version 0.2.0 did not record removals. `remove-server` can be repeated after the upgrade.
- **Cost.** None.
