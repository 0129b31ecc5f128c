# fsync over a slow uplink livelocks

- **Found by** an independent tester of the core, a model.
- **Symptom.** A client with an uplink of 2 Mbit/s wrote 4.7 MB, which needs 19 s. After 86 s it had sent 21.6 MB, and its fsync and
  another node's read still waited, with three servers and with six. Status reported healthy servers as unreachable, and their
  primaries moved. At 10 Mbit/s, 23.5 MB took 73 s and 92 MB of traffic. At 1 Mbit/s, the other node read a record's old version
  in one of four runs.
- **Cause.** Every timeout counted whole frames. `ServerLink::check_liveness` replaced a connection whose probe was queued behind a
  frame of up to 2 MiB, and the resend started from the first byte. Fragment connections had a similar timeout of 4 s. A primary
  reported the writer as overdue, because its callback receipt was queued too.
- **Fix.** The transport reports the parts of an incomplete frame (`take_receive_progress`). The receiver counts them as contact and
  answers with an empty batch. A hello no longer shares a frame with file data.
- **The same mistake elsewhere.** A slow downlink had the same effects on reads and on the callbacks behind them.
- **Rejected.** Counting the bytes that the socket accepts. The kernel takes megabytes at once, and a stopped server's kernel
  acknowledges them.
- **Tests.** `SyncCompletesOverASlowUplink`, `ReadSeesWriterWithASlowUplink` and `ReadSeesWriterWithASlowDownlink`. With real
  processes, 4.7 MB took 40 s at 1 Mbit/s with three servers, and 45 s at 2 Mbit/s with six. No read was stale.
- **Cost.** Readers wait for a slow writer as long as its transfer takes. A client that stops within a frame is overdue up to 3 s later.
- **Limits.** A server of 0.2.0 does not acknowledge parts. A flow that packet loss stalls for 5 s still counts as a broken link.
  On a slow downlink every holder of a stripe seems late, so the reader also decodes. A read of 4.7 MB at 3 Mbit/s took 63 s and
  caused ten times that traffic. `StripeReadOverASlowDownlinkTransfersItsBytesOnce` showed five times. That is fixed: while more servers are silent than
  decoding could bypass, their silence counts as the usual latency. Merely not decoding meanwhile left 1.54 times, and so did a threshold of 50 ms,
  which the first holders reach just before the others.
