# A batch of waiting reads multiplied its timeout

- **Found by** a tester (a model).
- **Symptom.** `gather_saved` of 100,000 trace headers with a timeout of 1 s returned after 26 s.
- **Cause.** Each round of 4,096 requests got another second after the deadline, although a timeout of 0 also returns what is saved.
- **Fix.** Later rounds have a timeout of 0. Once a request has had no reply, the remaining rounds fail at once, because each would wait for the same server.
- **Test.** `test_batch_has_one_deadline_for_all_rounds`.
