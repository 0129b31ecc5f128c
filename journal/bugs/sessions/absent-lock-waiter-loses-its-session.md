# A client that only waited for a lock lost its session

- **Found by** a tester (a model).
- **Symptom.** A client was cut off for 25 s while it waited for a lock. It lost its session and its accepted records, although its call never returned.
- **Cause.** The primary granted the lock to the absent waiter. The next request for it then ended the session of a silent holder.
- **Fix.** A queued request is granted only within 100 ms of a message from its client. Otherwise the primary first sends a probe, which is a flush callback for no bytes, and reserves the lock until the reply.
  The reservation keeps the order of the queue. It ends when the client counts as silent, and the request stays queued.
- **Rejected.** Judging by the client's own probes: they come every 2 s, so an absence that begins within 3 s of the grant would still cost the session.
  Answering "ask again": the repeated request would lose its position in the queue.
- **Limit.** A client that is cut off between its reply and the grant holds the lock, as one does that is cut off just after it. No further message can close that interval.
- **Tests.** `SuspensionTest.AbsentWaiterIsGrantedNoLockAndKeepsItsWrites` and `WaiterKeepsItsTurnUntilItAnswersTheProbe`.
- **Cost.** One more round trip for a lock that was awaited for over 100 ms. An absent waiter delays the next one by up to 10 s, as before.
