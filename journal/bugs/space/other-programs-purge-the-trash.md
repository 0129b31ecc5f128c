# Other programs' bytes made an empty cluster purge its trash

- **Found by** CI: `test_loss_of_partly_overwritten_stripes_is_listed_and_accepted` timed out in one of its waits. The log did not say in which.
- **Symptom.** A cluster with 30 MB of files and gigabytes of free space purged its trash, with the reason `space is short`. The test then waited for a file that was gone.
- **Cause.** The trash gives way while less than both 8 GiB and half of the capacity is free. That half included the bytes of other programs on the file system, unlike the tenth beside it and the servers' margins.
  CI's four workers share a tmpfs of 24 GiB, and take up to 5 GB each. Six servers have 3.6 times one disk's free space, but the three that remain after `remove-server` have only that of one.
  The test passed if its status query preceded the next purge, which is why it failed only sometimes. On a machine with 64 GiB the tmpfs never gets that full.
- **How it was found.** The first guess was a race in `accept-loss`. With an empty tmpfs, 174 runs at a load of 20 to 130 passed, and so did about 600 seeds of that scenario in the simulator, with random delays.
  With a tmpfs of 9,000 MiB that was half full, 5 of 20 runs failed, each after such a purge. CI's own log is lost, so this is the only cause that could be reproduced.
- **Fix.** The half is taken from what the cluster stores or can still store. With the same tmpfs, the unchanged test then passed 64 runs of 64.
- **Regression.** At first a cluster to which other programs had left no byte needed no reserve, so a deleted file kept its writers' refused bytes. Two scenarios of `RefusedFlushTest` showed that.
- **Rejected.** A fixed capacity in the test: an operator's trash would still go because of another program's files, and no purge frees those.
- **Test.** `SharedFileSystemTest.RemovalOfServersPurgesNothingFromAnEmptyCluster`.
- **Cost.** A small cluster on a shared file system starts to purge later, as one on a dedicated disk of its remaining size does.
