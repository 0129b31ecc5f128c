# An append that a test expected to wait had already ended

- **Symptom.** `test_truncate_passes_an_append_that_waits_for_space` found an empty file after a successful append, once in CI and in 2 of 12 runs under TSan.
- **Cause.** In two of those 12 runs `dd` had exited with 0 before the truncate began, which then rightly removed its record. The test had assumed that the disks stay full for 3 s.
- **Fix.** The test repeats its fill until the append is still waiting after those 3 s. Its assertions are unchanged, and it passed 54 runs, 30 of them under TSan.
