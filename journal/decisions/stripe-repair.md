# Repair of stripes

Stripes had a write and a read path, and nothing restored a lost fragment.

## List the members, not the references

A scan of the groups' references would find every damaged stripe, but it reads 32 index entries for each
stripe, on all groups, to repair one set. A listing of the set's members reads one row for each fragment, and
only in that set. Its weakness is that it cannot see a stripe without fragments. The manager therefore keeps
each member's disk ID, and refuses a repair as complete after more than m failure domains have changed.
The first threshold was m + 2, from the smallest k of 2. A simulator trace then showed stripes with k = 1.
Old copies of all of a stripe's holders remain invisible; reads give `EIO`.

## The model

`tests/models/test_stripe_repair_rules.py` has a writer, two coordinators, late epochs, a drain and disk losses
during repair. It is safe in 58,877, 19,195 and 545,792 states, and each of eight removed rules gives a
counterexample. One rule is not in the original plan: a deletion must carry the epoch too. Otherwise two
coordinators each delete the duplicate that the other keeps.

## What the tests found

- A reader took whatever fragment the hinted holder returned. After a repair, a blank disk can hold another
  fragment of the same stripe. A whole extent then fails its checksum, but a cropped one has none in the
  reference, so parity was returned as file bytes: 4 of the first 300 seeds. Readers now compare the index.
- With one of four servers gone, rewriting 2 + 2 stripes inline filled the other three disks, and a writer got
  `ENOSPC`. Inline rewrites now stop before the margin.
- Without the seal, a late stripe is usually caught anyway: repair sees some fragments, and completes or
  closes the stripe. Its scenario test therefore leaves no fragment visible.

## Pacing

A byte budget needs the set's capacity, which no node knows. A fixed count of stripes in progress does not: a
repair waits in the same disk queues as the clients' stripes, so it gets its share of a saturated set and runs
at full speed on a lightly loaded one. With two repairs against 48 writers on six saturated simulated disks,
the survey saved 221 batches a second, against 226 afterwards. Only this option was measured.

## Too few failure domains

Two fragments in one failure domain would be cheap, but such a stripe survives one loss less. The stripe is
rewritten instead. On clusters with no more servers than a stripe has fragments, removing a server therefore
rewrites all full-width stripes through one coordinator. Adding the replacement first avoids that.

## Details of the design

These describe commit cb35149c.

### Lost stripes

If stripes are lost, `seamfs status` names the missing disks and the files. It reports a possible loss too if
the disks of more than m slots have gone or become old copies since the last repair, because a stripe may then have no
fragment left to list. Repair completes when enough of the disks are back. Until then such a set takes no new
stripes, so that mounting the disks hides none. Writes go to other sets, or inline.

`seamfs accept-loss` gives the lost stripes up. Their bytes then read as `EIO` until they are written again,
and the rest of each file stays readable. Their remaining fragments are kept, so a disk that returns later
still restores them. A drain does not complete while its disk has such a fragment that no other slot can take.
The same holds for a [retained stripe](stripe-collection.md#collection) that would be left with k or fewer fragments. A draining disk that is down may
have a fragment of any of these stripes, so it stays in its set until it returns or is removed. No drain delays `accept-loss`.

A disk's **watermark** rises while it gets fragments, and reaches etcd within 7 s. A lower one reveals an old copy. If all holders
of a stripe are rolled back by less than that time, its bytes read as `EIO`, and only a scrub reports them.

Complete stripes survive m lost servers without an operator, and those of the last seconds two. A rack counts as two. With more missing, status says so, and
`seamfs holes` fails until the set is repaired. A commit waits for three replicas, though, so a file
survives only two in every case.
