# Concurrent batch writes ended their session

- **Found by** an independent tester of the C API and Python, a model.
- **Symptom.** 48 threads each wrote 1,024 trace headers at random offsets. The client used a whole core and sent no renewals. After
  a minute its session ended, and the accepted writes were lost.
- **Cause.** Each grant, release and revoke visited every waiting write of the file, under the runtime lock. The work was quadratic
  in their number.
- **Fix.** The waiting writes are indexed by offset. A grant visits those that it overlaps, and a speculative reply those that wait
  for it.
- **Rejected.** A limit on the waiting writes: those that wait for an absent node would block all others.
- **Test.** `WriteTest.WorkOfConcurrentWritesIsLinearInTheirCount` counts the visits, and failed without the fix.
- **Cost.** None.
