# Copying references in pages

A resync treated a chunk of 22 references like one of 1 MiB: one step, one round trip, and under client writes a pause as long again.
An index group therefore took far longer to copy than a survey takes to write it.

References need no disk read, so a step now reads up to 8,192 from the index and sends them in one event, as ordinary copies. No write
can come between the read and the send, and a 0.2.0 backup needs no new message. A chunk whose row is not in memory goes into a later
page. Waiting for all rows would repeat the whole probe after each miss.

One simulated group with 512,704 references, a round trip of 2 ms, a cached index, and writers that add 128,000 references a second,
refills an empty disk:

| Step | Result | References a second |
|---|---|---|
| One chunk | 1,439 of 23,333 chunks after 15 s | 2,100 |
| One page | In sync after 0.40 s | 1,275,000 |

Simulated time has no CPU cost, so the second figure is the protocol's limit and not a server's.

The primary also split each entry by chunk for a resyncing backup, which for interleaved writers meant one message for each record. It
now does so only while it reads inline chunks or skips writes.

[double-failures.md](double-failures.md) continues with the CPU cost, and with chunks that have a few inline bytes.
