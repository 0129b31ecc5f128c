# Large appends stall beside page reads and truncates

- **Found by** an independent tester of the mount, a model.
- **Symptom.** One node appended 6 MiB per call beside four `sendfile` followers, and another truncated twice a second. Appends took up to
  16.7 s, against 4.4 s in 0.2.0. One returned a short count although no thread was paused.
- **Cause,** from kernel stacks and by reading. After a truncate, the reply to a piece can raise the kernel's size beyond the end. A short page read then
  waits up to 2 s for the inode lock, which the append holds, while the append's handler waits for that page. The 3 s for the next
  piece began before that wait, so the mount's own delay could end the call.
- **Fix.** The 3 s begin after the reply.
- **Open.** The stall. The page read could stop waiting once the next piece has arrived, if a failed piece also dropped the pages
  beyond the end. That has not been attempted.
- **Test.** None. The short count was seen once, and no test forces the wait.
- **Cost.** None.

**Fix of the stall.** A page read does not wait while a WRITE is unanswered, and a failed piece also drops the pages beyond the end. In one run of 12 s with three
`sendfile` loops and two truncates a second, the slowest of 129 appends of 6 MiB took 0.46 s.
