# Copies must keep missing records as holes

**Problem.** `st_blocks` was computed from the size. `cp -a` and `tar -S` therefore never looked for holes, wrote
missing records as zeros, and `seamfs holes` called the copy complete.

**Counting.** Listing a file's extents at each `stat` would take time in proportion to the file. Each group now keeps a
count of the file's written bytes, and the size query, which already asks every primary, adds them.

The plain count is wrong in two ways. Both tools look for holes only if `st_blocks` is below the size in blocks, which a
hole of less than 512 bytes does not cause. And tar archives a file with no blocks as one hole without reading it, which
would drop unsaved writes. So a file whose count differs from its size gets at least 1 block and at most `size / 512 - 1`.
Files of format 1 have no count and take that path too. A file below 1,024 bytes cannot meet both limits, and `cp` fills its holes.

**Wrong guess: byte-exact holes suit every tool.** They do for `cp -a` (coreutils 9.1), down to a hole of one byte.
GNU tar 1.34 passed with records 0 and 1000, and failed with 30 alternate records: `tar -t` printed "Skipping to next
header" and exited with 2. It pads each data range to 512 bytes in the archive, but states the unpadded sum as the member's size.
A 47,008-byte record has 96 bytes of padding, so the error stays inside the last block for two records and not for 30.

| Option | Result |
|---|---|
| Byte-exact for all | `tar -S` exits with 0 and writes a damaged archive |
| 512-byte blocks for all | A copy by `cp` gets up to 1,022 zeros in each missing record, and `SEEK_HOLE` was documented as byte-exact |
| 512-byte blocks for `tar`, `gtar` and unidentified callers (chosen) | `cp` is exact. After tar a missing record is partial, so it is still reported and `pread_wait` never returns it |

The request does not tell the two tools apart, so the mount reads the caller's name from `/proc`. It also recognizes
[GNU tar under another name](../bugs/namespace/renamed-tar.md).

Each seek used to list up to 32,768 extents. It now lists 1 MiB first, then 16 times the distance covered.

**Superseded.** The second option is now in use, because [no detection of tar is complete](../bugs/namespace/renamed-tar.md).
