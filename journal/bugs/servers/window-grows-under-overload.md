# A channel's window never shrank under overload

- **Found by** an independent tester of shared sockets, a model.
- **Symptom.** A receiver that paused a channel at every message got 51 MiB in eight resumptions, which was all that the sender had.
  A disk expects about 1 MiB from each channel that it resumes, so `max_pending_bytes` did not bound its memory.
- **Cause.** A pause reset the window to 256 KiB. The resumption then delivered the held frames, and the window grew by their size.
- **Fix.** The first delivery after a pause leaves the window at its minimum.
- **Cost.** After each pause the window has to double again, once for each round trip.
- **Limits.** Credit cannot be withdrawn. At its first pause, a channel may still receive its whole window.
- **Tests.** `WindowStaysMinimalWhileTheReceiverIsOverloaded`.
