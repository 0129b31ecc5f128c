# `follow` took a slow reply for a missing record, and blocked during outages

- **Found by** a tester (a model), as two bugs.
- **Symptoms.** At 3 Mbit/s, `follow` reported a saved record of a sealed file as missing, and `pread_wait(timeout=30)` failed. During an outage, `follow` ignored its timeout and Ctrl-C.
- **Causes.** A waiting read had one error for "not saved" and "no reply". Only whole frames counted as progress. After each timeout `follow` asked for the file's protection, which queried its size from every server, without a timeout.
- **Fix.** The two timeouts have different messages, since both must stay `ETIMEDOUT`, and only a server's answer proves a hole. Parts of a frame count as progress.
  `seamfs_get_file_protection` queries the size only for a sealed file, where that waits for the writes which the seal saves.
- **Tests.** `test_follow_times_out_during_an_outage` and `test_follow_reads_a_sealed_file_over_a_slow_link`.
- **Left.** At the end of a sealed file, `follow` needs its size, and waits for every group without a timeout.
