# A failure to start a thread left all signals blocked

- **Found by** an independent tester of the transport, a model.
- **Symptom.** After "cannot start the network threads", the application's thread received no signal, not even `SIGTERM`.
- **Cause.** The caller blocks all signals so that the new thread inherits the mask. The exception of `std::thread` skipped the restoration.
- **Fix.** A scope guard restores the mask.
- **Test.** `EventLoopTest.FailureToStartTheThreadRestoresTheSignalMask`, which failed without the fix.
- **Cost.** None.
