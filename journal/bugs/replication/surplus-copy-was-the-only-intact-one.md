# A returning server deleted the only intact copy

- **Found by** a tester (a model), after a review by a model had named the move.
- **Symptom.** A server was down beyond the replacement timeout while a record was corrupt on the other members, or missing from them. At its return
  it deleted its copy, although status listed the file.
- **Cause.** The deletion needed only a count of running members. Repair asked only holders.
- **Fix.** Rule D8. The server reports its surplus copy, the primary reads its own from disk, and the manager records the result in the map.
  While the group has a corrupt chunk or a finding, the server is a holder again, and the existing repair, resync and scrub use it. A failover prefers it, because
  bytes of format 3 can be served only by a primary that has them.
- **Rejected.** Trusting the primary's list of unrepaired chunks: it is in memory, has 256 entries, and lacks corruption that nobody has read yet.
  Keeping the group's targets while a disk is out: that would give up redundancy for all other files.
  Resyncing every surplus copy to compare it: a returned server would receive all newer data only to delete it.
- **Failed attempt.** A retained copy first rejoined by the tail. One that lacked bytes itself then kept the finding, and so itself, alive. It now gets a resync.
- **Test.** `LastIntactCopyTest.SurplusCopy…`, with the rules `D8.read` and `D8.findings`.
- **Cost.** Each move reads the group's index and inline bytes once more on the primary, and changes the map twice more.
- **Later.** The surplus copy is [also compared](surplus-copy-was-not-compared.md).
