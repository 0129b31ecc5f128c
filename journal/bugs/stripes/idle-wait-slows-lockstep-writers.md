# The primary's wait for idle writers tripled the fsync of writers in lockstep

- **Found by** a tester (a model), in 2 of 2 runs. It was a regression of 2f0a9f21.
- **Symptom.** 24 writers that fsync, meet at a barrier and compute for 50 ms had a median fsync of 33 ms instead of 9 to 12.
- **Cause.** A flush let its primary wait for half of the writer's idle time, although the program was blocked in fsync.
- **Fix.** The wait is removed. [The decision](../../decisions/idle-writers.md) has what it had gained.
- **Test.** `SmallWriteTest.PauseBeforeAShotDoesNotLengthenItsSync`.
