# A client that reached only the managers kept its locks

- **Found by** an independent tester of the core, a model.
- **Symptom.** An appender was cut off from the servers but not from the managers. Another node's append and blocking lock were
  still waiting after 150 s.
- **Cause.** A primary reported a lock holder only if the manager had found it silent. A holder gets no callback, so it was never overdue.
- **Fix.** The primary also reports a holder that has sent nothing during 13 s of another client's wait. It counts only while it serves
  and hears both the manager and that client. The manager ends the session if the holder itself has reported for the session
  timeout that most servers do not answer.
- **Failed attempt.** One such report was enough at first. An independent tester, a model, showed that a partition of 9 s then ended a
  session, and one of 16 s with `session_timeout_s = 60`. `PartitionBelowTheSessionTimeoutEndsNoLockHolder` fails with that version.
- **Rejected.** Reporting the holder as overdue. In a large cluster an idle holder probes less often than that, so primaries would move.
- **Tests.** `ClientThatReachesOnlyManagersLosesANeededLock` hangs without the rule `L14.locks`. `RequesterThatIsCutOffTooEndsNoSession`
  covers a fault that separates all clients from the servers.
- **Cost.** The holder loses its unsaved writes, as a silent one does. The other node waits for the session timeout and the 5 to 9 s
  in which the holder detects the fault. A new leading manager counts the timeout again.
- **Limit.** A non-blocking request still fails with `EAGAIN`, and ends no such session.
