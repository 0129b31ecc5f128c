# An infinite timeout raised `OverflowError` in Python

- **Found by** an independent tester of the clients, a model.
- **Symptom.** `gather_saved(timeout=math.inf)` raised `OverflowError`, although `pread_wait` accepts that value.
- **Cause.** The conversion to milliseconds rounded before it applied the limit of 2^32 - 1. `connect_timeout` uses it too.
- **Fix.** It applies the limit first.
- **Cost.** None.
- **Test.** `test_gather_saved_without_timeout_waits_for_holes[inf]`.
