# An MTU mismatch on the leading manager's link stops all managers

- **Found by** an independent tester of the core, a model.
- **Symptom.** In a network with an MTU of 9,000 bytes, the leading manager's link dropped packets above 1,500 bytes. No manager led for
  the whole 60 and 75 s of two runs, and all logged `Txn: Timeout was reached`. Service continued if the link dropped every packet.
- **Probable cause,** not traced. That host's etcd member stays the Raft leader on its small heartbeats while its appends are dropped,
  and no supervisor transfers the leadership.
- **Second cause,** seen in the simulator. Even with a working etcd, the manager is not replaced while its large replies are dropped.
- **State.** The first cause is open. For the second, heartbeats are now padded beyond 1,500 bytes, so that leader hears no server and resigns.
- **Test.** `LeaderWhoseLinkDropsLargePacketsIsReplaced` shows only the second cause, because the simulated etcd
  has no Raft.
