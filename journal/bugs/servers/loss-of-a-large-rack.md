# The loss of a rack with most servers stopped half of the groups

- **Found by** two independent testers, of the core and of the operator's tools, both models.
- **Symptom.** With racks of 3, 1 and 1 servers, `maintenance --domain` allowed the large one to stop. 29 of 48 groups then waited,
  although each had two running replicas.
- **Cause.** The manager counted servers, took the silence for a partition of its own (L11), and marked nobody down.
- **Fix.** L11 does not apply if all silent servers share one failure domain and two other domains are heard. Drained servers and
  those that are out count for neither side. The leader does not resign in that case.
- **Test.** `LargeDomainTest.ServersOfOneSilentDomainAreMarkedDown`, which failed without the fix, and
  `ManagerThatHearsOneSmallDomainMarksNoServerDown`. Both testers' scripts pass.
- **Cost.** Managers that are cut off from a large rack mark it down and count its clients' silence, as with a small rack.
- **Second fix.** L11 still applied if a server of another domain was silent too. The manager now leaves out the domain with the most
  silent servers, if it has several, and asks for a majority of the other servers, in two domains. A majority of domains was the
  alternative. It fails in the reported case, where two of four are heard, and lets one server speak for a rack. With one server per
  domain nothing changes. The tests are `SilentDomainIsMarkedDownBesideAnotherSilentServer`, an expected failure until then, and
  `ManagerThatMissesMostServersOfOtherDomainsMarksNoServerDown`.
