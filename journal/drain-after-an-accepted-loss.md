# A drain leaves the fragments of lost stripes behind

Open, with no attempt and no test.

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Three of eight servers were given up with `accept-loss`, and a fourth was drained and removed. When one of the three returned,
  1 to 3 MiB stayed unreadable until the drained server started again, in 4 of 11 runs.
- **Cause,** by reading. `plan_repair` reports a loss if a leaving member's fragment has no destination, and `complete_repair` then drops that member.
