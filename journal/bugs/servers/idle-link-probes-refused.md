# Peers refused every idle link probe

- **Found in** the logs of [a survey on separate machines](../../measurements/fleet-2tb-stripes.md), 107 times.
- **Symptom.** A demoted link did not return while the cluster was idle.
- **Cause.** The probe named no sender, so the peer took it for one of server 0 and compared that with the certificate. The simulated
  network has no certificates, so the scenarios passed.
- **Fix.** `make_link_probe` names the sender.
- **Test.** The simulated cluster checks the sender of every heartbeat and probe, and of every other message between servers that has
  one. `UnloadedLinkReturnsOnlyWhenItIsHealthy` sends probes.
