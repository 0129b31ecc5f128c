# Truncates of other files ended an absent client's session

- **Found by** a tester (a model).
- **Symptom.** A writer and the leading manager lost their network together, and another node rewrote 4,200 of its own files. The writer lost all its accepted records.
- **Cause.** The new leader did not know the writer's files, so it recorded every truncate in the session's entry of the map. At 4,096 entries it ended the session.
- **Fix.** Truncates during a suspension are separate records in etcd, shared by all sessions. A session resumes only once it has declared its files, and then gets the records of those.
  Servers need revoked locks at once, so those stay in the map, and beyond 4,096 files that the session has not declared, lock requests wait. So do truncates beyond 200,000 records. Status names the client and `seamfs evict`.
- **Rejected.** No bound: each truncate rewrites the entry of each absent session and sends it to all servers. Waiting at 4,096 truncates: one dead rack would stall `O_TRUNC` everywhere for the hard timeout.
- **Test.** `SuspensionOverflowTest`.
- **Cost.** A session that has missed a truncate can resume one renewal later after a failover.
