# etcd never started on a starved machine

- **Found by** a developer, a model, with three clusters under TSan on two cores.
- **Symptom.** `local up` failed after 120 s. Beside 25 busy processes on one core, each manager logged the other two members as unreachable.
- **Cause.** No member starts before the managers have read each other's summaries. Each read needs a TLS handshake, and had a fixed
  timeout of 0.7 s.
- **Fix.** After 10 s without a decision, the timeout is 2.8 s, which is also the longest timeout of an empty transaction.
- **Test.** `MemberStartsBesideAPeerWithSlowSummaries`.
- **Cost.** After those 10 s, a paused manager whose member is stopped delays each round of probes by 2.8 s instead of 0.7 s.
- **Limit.** Probes of a running member keep 0.7 s, because an isolated member must stop before the others start without it.
