# The upgrade's health check could not pass after a server had been removed

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Under a manager of 0.2.0, `seamfs status` of 0.3.0 warned of a removed server and exited with 1. The `remove-server` that it advised
  changed nothing.
- **Cause.** Version 0.2.0 does not record removals.
- **Fix.** The warning is a note until format 3 is enabled.
- **Test.** `ReplacedServerIsAWarningOnlyAfterTheUpgrade`.
- **Cost.** During an upgrade, a dead server that has been fully replaced does not change the exit status.
