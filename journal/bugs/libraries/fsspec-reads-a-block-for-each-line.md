# The fsspec driver read 5 MiB for each line

- **Found by** a tester (a model).
- **Symptom.** Iterating a file in mode `rb` gave 350 lines a second.
- **Cause.** The inherited `readline` reads a block and seeks back, and the driver has no cache.
- **Fix.** `readline` keeps the rest of a 64 KiB block while the position is unchanged. A first attempt only read 4 KiB for each line, and reached 2,400 lines a second.
- **Test.** `test_iteration_reads_no_block_for_each_line`, which counts reads and bytes.
