# Concurrent batch writes ended their session

- **Found by** an independent tester of the C API and Python, a model.
- **Symptom.** 48 threads each wrote 1,024 trace headers at random offsets. The client used a whole core and sent no renewals. After
  a minute its session ended, and the accepted writes were lost.
- **Cause.** Each grant, release and revoke visited every waiting write of the file, under the runtime lock. The work was quadratic
  in their number.
- **Fix.** The waiting writes and the revokes are in interval indexes. A grant or a revoke visits those that it overlaps, and a speculative reply those that wait
  for it.
- **Failed attempt.** The first fix indexed only the writes, by offset alone. Two clients that wrote the same ranges still lost their
  sessions, and one large write made every search long. An independent reviewer, a model, found both.
- **Rejected.** A limit on the waiting writes: those that wait for an absent node would block all others.
- **Test.** `WriteTest.WorkOf*WritesIsLinearInTheirCount` count the visits, and failed without the fix.
- **Cost.** None.
- **Limit.** A search of the leases is still linear in those of one chunk. 49,152 concurrent writes of 16 bytes within 4 MiB took 8 s of CPU
  time. On an overloaded machine the session was suspended for that, and lost nothing.
- **Second failed attempt.** An independent tester, a model, showed that the work was still quadratic once the client was suspended:
  each step visited every blocked revoke, and each renewal every write. On an overloaded machine one run in five lost its session.
  A revoke is now retried when its range loses a pin, and a renewal retries only the writes that wait for it.
  `WorkOfBlockedRevokesIsLinearInTheirCount` failed without that.
