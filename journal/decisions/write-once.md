# Write-once files

## Problem

`dd conv=notrunc` zeroed 40 MB of a protected line. Nothing was audited, and `seal --check` passed. Writers must still be able to repeat their
records after a crash, and nothing may slow a survey that only fills holes.

## Options

None but the chosen ones was built. They were rejected by the counterexamples below.

| Question | Rejected | Chosen |
|---|---|---|
| Where to refuse | At the lease, so that `write` fails. A strided lease covers 4,096 slots, and a repeat needs a lease too | At the flush, where the primary orders the bytes |
| What is a repeat | Equal CRC32C: five changed bytes give a collision, as `OtherBytesWithTheSameChecksumAreRefused` shows. A hash in each reference: it costs every record CPU time and index space, and the client would compute it | The primary reads both sides and compares them. Only repeats pay |
| What is refused | The flush, which has up to 64 chunks of other records. The extent, which joins adjacent writes | Exactly the bytes that are saved already. The holes under a wrong write are filled |
| Order | Holding the group's queue during a comparison, which stalls 400 writers behind one absent fragment | Holes are committed at once. Saved bytes never change, so the comparison needs no order |
| The report | As a loss, which fails every later `write`. Write-back starts within a batch of 32 records, so the rest of the batch would be refused | Only `fsync` and `close` fail |
| A primary that has not heard of a new file | Every overwrite of a new file waits for the map, up to a heartbeat | A signed flag in the layout of files that inherit write-once |
| The header | The survey attribute at the time of each write. It can be added to a protected file, with any `header_size` | The size is fixed with the mark, and grows only while a freeze shows that the file has no bytes |

## Fragments

A holder already refused a second fragment of a stripe, and an address already included the inode. But any client could give another member a
copy with other bytes, which repair may keep as the duplicate. Puts now need the signature of the live session that the stripe's ID names.

That session can still do so to its own stripes. Refusing the put would need every holder to ask the other members first, because a member
without a fragment does not know that the stripe is committed. The servers [rewrite such a stripe](../bugs/stripes/conflicting-fragment.md) instead.

The session could also have stored wrong parity, or referred to fragments that it never stored. Closing that needs
servers that verify each stripe before its commit, which would read every byte once more.

## Results

`WriteOnceFaultTest` crashes primaries and holders during repeats and overwrites, and passed 400 seeds.
The survey's rate is in [the measurement](../measurements/write-once-and-quota-cost.md).

## Details of the design

These describe commit cb35149c.

### Write-once files

The map marks these files and gives each its writable header (M14). The mark changes at the end of a freeze, as a seal does. For a file that inherits it,
the signed layout says so, and leases and flushes wait until the primary's map has reached the file's creation.

The primary divides a flush when it orders it. The parts in holes are committed as usual, at the cost of one index query for each extent. `RepeatChecker`
then reads the saved and the flushed bytes of the other parts, from stripes if necessary, 16 chunks at a time, and the response lists the ranges that differ.
An identical reference, as in a resend, needs no read. No other request waits for a comparison, and no lease request is answered `is_overwritten`.

A holder never replaces a fragment, and a fragment's address includes its inode, so no reference reaches another file's bytes. A client's put carries its
session's signature from the manager, without which it could give another member a conflicting copy. The stripe's own session still can. So before a
task completes such a stripe, uses a duplicate, deletes it or reports it as lost, it compares the shapes, the manifests and the duplicates' bytes. If they
conflict, it rewrites the stripe from the holders that the references name. The same holds for sealed files. Bytes that a replica was found to lack (D5) count as saved.
