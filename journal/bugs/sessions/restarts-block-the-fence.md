# A restarting server blocked a dead client's bytes

- **Found by** a tester, a model, from reading the code and then on real processes.
- **Symptom.** While one server restarted every 6 s, a write to a dead client's bytes waited for over 200 s instead of 10, also if that
  server held no replica of them.
- **Cause.** A suspension needs a fence from every group. A new primary assumes that its predecessor has just renewed every session
  (L9), and reports the fence 10.3 s after its start. The groups of the restarting server never kept a primary for that long.
- **Options.**
  1. Pass the renewals from primary to primary. A crashed one passes nothing, and replicating them costs a commit for each.
  2. Fence only the groups of the session's files. The restarting server usually leads some of those too.
  3. Count from the start of the suspension at the manager. That is wrong: a primary that is cut off from the manager keeps renewing.
  4. Count at the manager from each group's first report that it serves and refuses the session. By then the earlier primaries have
     stopped (R3), and every later one starts from a map with the refusal. Chosen.
- **Result.** The write took 20.5 s on real processes.
- **Cost.** A list of groups in a report that was sent anyway. Beside changing primaries the wait is about two session timeouts, and
  otherwise still one. Each group must serve at one report, and a new leading manager starts the count again.
- **Tests.** `SessionFenceTest`. Without `L5.refusal` the write waits for all 42 s, and without `L5.refusal_bound` an evicted client
  reads overwritten bytes from its cache.
