# What the first seed sweeps with stripes found

About one seed in a thousand failed when repair and collection were new. Seeds shift with every change to
the messages, so most causes got a scripted test.

| Symptom | Cause | Change |
|---|---|---|
| A saved file had no name after `seamfs recover` | The backup lacked a range that an old etcd had skipped later | The recovery takes such ranges from etcd and the disks |
| A healthy client expired | All its keepalives went to servers without a manager | Servers say whether they relay, and the client tries them in turn |
| A group never served after two of four servers were destroyed | The only other server was drained | It takes the second copy |
| A set was never repaired | A leftover fragment had a corrupt manifest | Repair searches the file for references |
| The cleaner never finished, and client reads starved | See below | Close and Replace query only the index |
| A dead stripe stayed | The collector's sample was random | It rotates by stripe ID |

Close and Replace first used the ordinary read path. Concurrent replacements in one chunk then failed each
other's version check, and each partial rewrite left more to clean. Retrying at the primary was the wrong fix:
the reads still fetched inline bytes, and used up the budget for fragmented chunks. With a query of the index, a
replacement is one step and needs no version check.

One cause remains. If a group recovers from two undetectably old disks, and repair then rewrites a stripe,
`accept-loss` prefers that history to the newest disk when it returns. Making repair wait would leave stripes
short of parity after one lost disk and a power loss, which is far more likely.

## The first large sweep

99,180 seeds in each mode at 2e1bdb7. Check that commit out to reproduce them. The last section has the causes of those that
were not examined then.

| Mode | Count | Failure | Seeds | Cause |
|---|---|---|---|---|
| Default | 8 | An unreferenced stripe stays | 7030772, 7046129, 7052305 | Not examined |
| Default | 2 | No full replication | 7022661, 7075169 | Not examined |
| Default | 1 | An open fails with an earlier session's `EIO` | 7040124 | Not examined |
| Beyond | 3 | Zeros or a short file after `seamfs recover` | 7003528, 7057156, 7072952 | Fixed. One recovery derived another layout, and a second one restored the original from an older backup. |
| Beyond | 12 | `EIO`, too few fragments | 7060007, 7045811, 7014355 | In the first, repair ended on an empty listing while five of six servers were down: fixed. In the second, the simulated operator does not return disks that only a stripe set names. The third has both the first's bug and more than m absent holders. Nine not examined. |
| Beyond | 6 | Saved records are part of an accepted loss | 7022530, 7059857, 7059829 | Probably the remaining cause above |
| Beyond | 3 | No full replication | 7056845, 7091765, 7000734 | Not examined |
| Beyond | 2 | A referenced stripe is incomplete | 7062379, 7015195 | Not examined |
| Beyond | 1 | `EIO` after a metadata loss | 7009284 | The test. A group moved to three blank disks, and the test then removed all three. |
| Beyond | 1 | A saved range is listed as a hole | 7090125 | `DiskSwapper::get_age` trusts a commit that etcd had not recorded, so it injected old disks that no node can detect. |

`DiskSwapper` changed at most m servers of a cluster with stripes, which hid a loss that the fault campaign found.
The limit and the remaining cause above are gone; see [stripe-maintainer.md](../decisions/stripe-maintainer.md).

## Causes that were found later

These are from traces of 2e1bdb7, with `--trace` and the mode above.

| Seeds | Error of | Cause |
|---|---|---|
| 7000734, 7075169 | Harness | After a manager failover it applied a snapshot that omits the placement to its own map, which differed from the receiver's. A server that had returned thus stayed down there. It now tracks each receiver's placement. |
| 7045811 | Product | With three fragments of a 7 + 3 stripe on replaced disks, repair rebuilt two others, and deleted their originals as duplicates. One of the new holders was then erased, which left six. A duplicate is now deleted only from a complete stripe. |
| 7091765 | Simulated operator | Six disks of two servers were blank or old. The coordinator reported a lost stripe from 15 s on, so the set was never repaired. The operator returned only disks that a group named, and accepted no loss. It now also returns those of a set. |

An independent tester, a model, traced the following. Their causes were not checked again.

| Seeds | Error of | Cause | Test |
|---|---|---|---|
| 7056845, 9010709 | Product | Repair deleted a duplicate of an incomplete stripe | [All placements](../decisions/stripe-maintainer.md) |
| 7014355, 9011074 | Product | A set counted as repaired although a stripe had no reachable fragment | `SetIsNotRepairedWhileAllHoldersOfAStripeAreDownOrBlank` |
| 7022530, 7059857, 7059829 | Product | Repair's rewrite outranked the newest disk | `RewriteDoesNotSupersedeTheNewestDisk` |
| 7030772, 7052305, 9007931 | Product | Two drained disks rejoined in turn, and the new epochs starved the collector | `DrainedDisksWithRemainingFragmentsDoNotRejoinInTurn` |
| 9015744 | Product | A server that was cut off claimed for 2 s that it relayed keepalives | Not identified |
| 7022661 | Harness | The outdated map, as above | |
| 7040124, 9036556 | Checker | It missed an eviction | |
| 7046129 | Checker | Its timeout was too short | |
| 7062379, 7015195 | Checker | It missed a stripe that the cleaner wrote at the last moment | |

Nine seeds with `EIO` from too few fragments were not recorded, and remain unexplained. So do 12087638 and 12090145 of
[a later sweep](fleet-spans.md#the-seed-sweep-of-f82c94a), whose commit is not in the repository. All recorded seeds now pass in both
modes, which proves nothing about their causes, because their events have changed.
