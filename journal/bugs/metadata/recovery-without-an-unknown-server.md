# A recovery without one known and one new server served old bytes

- **Found by** a review by a model, and shown in the simulator.
- **Symptom.** Two of three servers stopped, a new one joined the third, and a write was saved on those two. After a loss of etcd only the first two ran.
  `recover` succeeded without `--accept-loss`, and the file had its older bytes (P9).
- **Cause.** A commit needs two servers, so the recovery tolerated one missing server. But an old map cannot name that server's later partner. Silence counted as proof.
- **Fix.** Any missing in-sync member needs `--accept-loss`. No present disk can prove that no further server exists, so there is no weaker sound rule.
- **Rejected.**
  - Admitting a server only once two others have saved a map with it. One survivor could then not rebuild on new servers without `remove-server`, and the case returns if the removed servers do.
  - Demanding the flag only if all present servers have restarted. Servers that were cut off have not, and are as ignorant.
  - An earlier objection was that the flag waives other checks. Each of those fails first or is named in the same error, so the operator has seen them.
- **Test.** `RecoveryWithoutOneKnownAndOneNewServerServesNoOldBytes`, formerly an expected failure, with the rule `M5.unknown_server`.
  Five scenarios that recover without one server now pass the flag, and assert what they did before.
- **Cost.** A recovery after the loss of one server needs the flag, although it almost always loses nothing.
