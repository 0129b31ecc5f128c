# An unrequested lookup lease aborts the client

- **Found by** an independent tester, a model, reading the checks of extents.
- **Symptom.** A scripted server answered a waiting read with a stripe reference and a lookup lease, and the client aborted. The real server sends no such reply.
- **Cause.** The router left references unresolved whenever the reply had a lookup lease, whatever the request's mode.
- **Fix.** Such a reply fails the read with `EPROTO`. So does a deferral, which ran the callback of any request twice.
- **Test.** `ReferenceUnderAnUnrequestedLookupLeaseFailsTheRead` and `DeferralOfAWaitingReadFailsItOnce`.
