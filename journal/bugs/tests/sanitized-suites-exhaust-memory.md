# The sanitized suites exhausted the memory together

## Problem

The TSan suite's fixture reported that a server had exited, and no sanitizer had. The kernel's log named the cause: it had killed that server for lack of memory.
The ASan suite's processes had 49 GB resident, the TSan suite's 50 GB, and tmpfs held 28 GB, on a machine with 125.

The shared clusters' servers grow with the bytes that pass through them, to 3.3 GB each under TSan. The tests of `seamfs copy` are new, and probably made the difference.

## Decision

| Option | Result |
|---|---|
| The TSan suite runs after the other two | Enough memory, but CI took 2,819 s |
| A quarantine of 32 MB under ASan | None: an idle server still had 470 MB |
| Sanitized programs are not position-independent (chosen) | 284 MB instead of 470 for an idle server under ASan. The loader had relocated the sanitizers' tables in each process |
| The shared cluster's servers get 256 MiB instead of 2,048 (chosen) | Bounds the caches that had grown |
| With those two, five workers in each sanitized suite | Still over 110 GB: 34 under ASan, 27 under TSan and 36 in tmpfs |
| Four workers, and a quarantine of 96 MB (chosen) | A busy process fills its quarantine. ASan now misses a use after 96 MB of later frees, instead of 256 |
