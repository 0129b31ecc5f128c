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
