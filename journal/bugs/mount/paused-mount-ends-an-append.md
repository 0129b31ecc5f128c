# A pause of the mount process ended a large append

- **Found by** a developer, a model, in a review of which tests depend on timeouts.
- **Symptom.** If the mount process was stopped for 3 s between two pieces of an append above 1 MiB, the call returned a short count,
  although its thread had not paused.
- **Cause.** The timeout for the next piece used only the clock. When the process resumed, it expired before the handler had taken
  that piece from the kernel's queue.
- **Fix.** The mount waits in intervals of 100 ms, and counts at most 200 ms of each.
- **Test.** `test_append_stays_whole_beside_a_pause_of_its_mount`, which failed in 3 of 4 runs without the fix.
- **Cost.** After such a pause, the mount keeps the append lock of a call that has ended early for up to 3 s longer.
