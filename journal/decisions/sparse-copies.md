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

## Details of the design

These describe commit cb35149c.

### Format

| Below `.seamfs-copy` | Contents |
|---|---|
| `directory.json` | The directory's attributes, its entries' names, its symbolic links and its special files |
| `files/NAME/manifest.json` | State, attributes, origin, token, and a digest of each segment that has bytes |
| `files/NAME/segment-N.json` | For GiB N: the written ranges, its own token, and for each block of 256 KiB with written bytes their XXH3-64 |
| `files/NAME/replaced/TIME_SIZE/OFFSET_LENGTH_XXH3_TIME` | Replaced bytes, by the pass and then by their own time. An empty file marks a truncate |
| `files/NAME/staged/OFFSET_LENGTH_DIGEST` | In S3, a piece that is not assembled yet |

The names of one file have the same `link_group`. In a cluster, all but one have only a manifest whose `link_target` is the path of that one.

Each document is one line with a checksum, and its strings have C escapes. In a cluster it is written to `NAME.spare` and then overwritten in place,
because a protected directory allows no replacing rename.

### Changes

A **token** names a state of the source. For a cluster it has one watermark for each group: the commit point before the first read.
The group lists the chunks with a later version and the lowest later truncate. A token is void after an accepted loss, if its last write lies in a
[gap](disk-evidence.md#missing-and-old-disks), and for another inode or installation. Then all data is read, and blocks with equal checksums are not sent.
Holes come from a listing that precedes each read. Neither makes a writer flush.

### Order of writes

1. Before the first change, the manifest becomes `updating`.
2. Replaced bytes are stored before the write or truncate that replaces them.
3. A segment's record follows its synced data. The manifest, now `saved`, follows all records.
4. After a further pass without changes come the assembly, the attributes, the seal, and the state `complete`. A follower sets the extended attributes after every pass.

A run that finds `updating` trusts each record only for bytes that have not changed since its token. It compares the others with what the
destination has, and sends the difference. A cluster cannot punch holes, so bytes that become a hole truncate the copy there, and the rest is sent again.

### S3

libcurl signs the requests, except ranged part copies, whose headers 7.88 sorts wrongly. A first copy by one process, up to 10,000 pieces,
uploads them as the object's parts. Every other upload is staged, so that the records always describe readable bytes. Assembly copies each part from a
staged piece, the old object or an object of zeros, and beyond 10,000 pieces through temporary objects. The tests run SeaweedFS, which
`scripts/install-s3-server.sh` installs with micromamba. Without that they are skipped, or fail in CI.
