# A column update took healthy servers down

- **Found by** three independent testers, all models: of the disks, the stripes and the client library.
- **Symptom.** After 2 bytes in every 4 of a striped file of 8 MiB were overwritten, servers grew to several GB and were marked
  down again and again. A reader of such a file grew too.
- **Cause.** Each remainder of a stored extent is a reference, up to a million for one stripe. The reader sent a get for each, or
  decoded the whole stored extent for each and kept its 64 KiB. The cleaner listed, fetched and replaced all references of a chunk
  in single steps and messages.
- **Fix.** The reader fetches or decodes each stored extent once, and copies small parts. A primary examines at most 4,096 extents
  for a Close or a Replace, at the store's rate for fragmented chunks, and returns where to continue. The cleaner keeps one reference
  for each stored extent of such a stripe. That is enough, because a Replace changes only bytes that still refer to the stripe. A
  maintenance task no longer times out after 30 s, which would have started a second one beside it. Batches between servers count
  the headers of their extents.
- **Rejected.** Ending the count at 2,048 references: a stripe with small header updates would then seem dead and go inline.
- **Test.** `FragmentedStripeTest`. Without the fix, three of its cases saw 12,288 gets, 6,144 decodings and messages with 12,288
  extents. The fourth checks that the search without a manifest continues after a page.
- **Cost.** A round trip for every 4,096 extents, and two new protocol fields. A primary of 0.2.0 still answers in one message.
- **Limit.** A read reply and a resync's copy are still one message for a whole chunk. With a million extents, the most that a
  chunk can have, a read took 1.5 s on a loaded machine and the servers used up to 830 MB, but none was marked down.
  While 12 MiB with 3 million extents were updated and read, another file's fsyncs still took up to 0.6 s on that machine, against
  0.25 s without stripes.
