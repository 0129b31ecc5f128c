# A power loss counted as a slow link

- **Symptom.** `WriteOnceFaultTest` found no full replication within 120 s in 1 of 1,200 seeds. Status would have named a slow link, and three groups of four had three members for 180 s.
- **Cause.** A power loss looks like a stall for 0.9 s. Within 30 s of an earlier demotion, a stall counts as a relapse and gets a cause, which outlived the outage.
  Each further power loss tripled the demotion.
- **Fix.** A restart withdraws a demotion whose only evidence is a stall of the link or the CPU of the previous process.
- **Rejected.** Withdrawing it when the target is marked down. A faulty link would then never get a longer demotion.
- **Test.** `SlowTargetTest.PowerLossAfterAStallDoesNotCountAsASlowLink`.
