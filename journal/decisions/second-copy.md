# The second copy

A survey had one home. rsync, rclone and tar turn its missing records into zeros, so a copy that lacks records looks complete.

## Options

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| Manifest | A head and one record for each GiB, each with its own token | One file. It grows with the survey, shards cannot share it, and S3 cannot append to it |
| Finding changes | Chunk versions above a watermark for each group | Extent versions. They would spare the reading after a stripe's rewrite, but need every chunk's extents decoded |
| Resuming | Compare the unrecorded bytes with the destination | A journal of blocks, which needs a sync for each |
| Reading | A listing, then reads that wait for saved bytes | Coherent reads, each of which calls back every writer with a lease on the chunk |
| Checksum | XXH3-64 for each 256 KiB, which names six or seven records | SHA-256. The manifest lies beside the data, so it stops no attacker anyway |
| Documents in a cluster | Two files, overwritten in place | A rename, which a protected directory refuses, and which fills the trash |

## Debian 12's libcurl 7.88.1

It adds no `x-amz-content-sha256`, and signs the one that it is given. It sorts whole header lines, so `SignedHeaders` came out as
`x-amz-copy-source-range;x-amz-copy-source`, and SeaweedFS 4.18 answered every ranged part copy with `SignatureDoesNotMatch`. Those requests have a
signer of their own. SeaweedFS also refused `x-amz-copy-source-if-match` with the ETag of its own `HEAD`, so a `HEAD` before the completion replaces that
condition. It turned a backslash in a key into a slash, so backslashes are escaped.

## Measurements

All on tmpfs and loopback, with `-O1` builds, six servers in each cluster, on 32 cores with a load average above 130. Wall times therefore show a
share of the CPU, and no limit of the copier. Three alternating runs each.

| 2 GB between two clusters | Seconds | CPU seconds of the command | Of servers and mounts |
|---|---|---|---|
| `rsync --fsync` between mounts | 5.7, 5.5, 5.2 | 1.8 to 2.2 | 12.4 to 13.1 |
| `copy`, one network thread for each client | 5.5, 4.6, 4.5 | 5.6 to 6.4 | 6.4 to 14.4 |
| `copy`, four more, now the default | 3.6, 3.2, 3.5 | 5.2 to 6.6 | 6.6 to 7.6 |

That is 1.6 times rsync, against a target of 3. The resident memory was 0.6 to 0.9 GB for files of 1, 2 and 3 GB. A quarter of the copier's CPU time
went into the kernel's clearing of those pages.

| 1 GB from a cluster to SeaweedFS, 4 cores | Seconds | CPU seconds of the command |
|---|---|---|
| `rclone copyto --checksum` from a mount | 21.7, 21.7, and a third that the script's timeout ended | 9.7 |
| `copy` | 16.7, 6.0, 6.8 | 3.0 |

A follower of 16 writers at 100 MB/s lagged by at most 2 s, and the survey kept its paced rate. Through a relay that added a round trip of 100 ms, at
50 MB/s, it lagged by up to 17 s at the start and 14 s later. The first guess, a limit on stripes in flight, was wrong: the client has none. A round took
6.5 s, and opened, measured and closed each manifest twice.

With the manifests kept open, and the last records and unchanged directories remembered, the lag was 5 to 9 s, and 13 s in the first round, which
creates the file and its manifests. That is one run each, and the three changes were not measured separately.

A later profile of 1 GiB between two clusters (`-O1`, tmpfs, four busy cores, load average above 200) had 39% of the copier's samples in page faults,
16% in `sendmsg` and 10% in AES-GCM. With 2 GiB the resident memory was 0.83 GB, so the faults may be mostly a cost of the start; that is not
established. One jemalloc arena gained nothing: 5.7, 11.1 and 5.6 CPU seconds against 5.7, 5.1 and 7.3. Nothing was changed.
