# fsync over a slow uplink livelocks

- **Found by** an independent tester of the core, a model.
- **Symptom.** A client with an uplink of 2 Mbit/s wrote 4.7 MB, which needs 19 s. After 86 s it had sent 21.6 MB, and its fsync and
  another node's read still waited, with three servers and with six. Status reported healthy servers as unreachable, and their
  primaries moved. At 10 Mbit/s, 23.5 MB took 73 s and 92 MB of traffic. At 1 Mbit/s, the other node read a record's old version
  in one of four runs.
- **Probable cause.** `ServerLink::check_liveness` replaces a connection whose probe is unanswered for 3 to 12 s. The probe is queued
  behind frames of up to 2 MiB, sent bytes do not count as progress, and the resend starts from the first byte. Fragment connections
  have a similar timeout of 4 s.
- **State.** Open, with no attempt.
- **Test.** `SyncCompletesOverASlowUplink` is expected to fail. It covers the fsync with three servers, not stripes or the stale read.
