# A drain left every metadata backup on the drained servers

- **Found by** a tester (a model).
- **Symptom.** Three new servers were added and the three old ones drained. `drain --wait` exited with 0, the old hosts were erased with their managers, and `recover` found no backup.
- **Cause.** Holders were chosen again only below three, draining disks qualified, and the drain counted only groups and stripe sets.
- **Fix.** Draining holders do not count, and are chosen only while the others are too few. Status carries the disks that have confirmed a consistent backup.
  A disk is `drained`, and the command returns, only once three other failure domains are among them.
- **Test.** `FilesSurviveTheLossOfEtcdAndOfAllDrainedServers`.
- **Cost.** A drain can cause one more scan of etcd. A drained disk shows as `draining` for the first seconds of a term.
