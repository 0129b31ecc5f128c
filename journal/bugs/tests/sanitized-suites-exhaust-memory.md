# The sanitized suites exhausted the memory together

## Problem

The TSan suite's fixture reported that a server had exited, and no sanitizer had. The kernel's log named the cause: it had killed that server for lack of memory.
The ASan suite's processes had 49 GB resident, the TSan suite's 50 GB, and tmpfs held 28 GB, on a machine with 125.

The shared clusters' servers grow with the bytes that pass through them, to 3.3 GB each under TSan. The tests of `seamfs copy` are new, and probably made the difference.

## Decision

The TSan suite runs after the other two, with the same four workers. That lengthens CI. Fewer workers would lengthen it too, and leave less margin.
Smaller files in the tests of copies would save both time and memory, and were not tried.
