# A read after `accept-loss` made a returned disk's copy be overwritten

- **Found by** an independent tester, by reading, and confirmed on real processes.
- **Symptom.** Three of four disks were unmounted, and the loss was accepted. A program read the file beyond 1 GiB. When the disks returned, the groups kept
  their empty copies, and the only copy of every file in them was overwritten. After reads below 1 GiB they continued from the disks, as documented.
- **Cause.** A loss voids the mark of a complete band, so the next reader stores the band's record again in all groups of the file. That counted as a write.
- **Fix.** A band record keeps the data version, as the rewrite of a stripe does. The return of a disk records another loss, so a record that it undoes is stored again.
- **Test.** `ReadAfterAnAcceptedLossDoesNotOutrankReturnedDisks`, and `test_read_after_an_accepted_loss_does_not_outrank_a_returned_disk`.
- **Limit.** If all groups had lost the record, the reader decides a new stride. If only some of them then continue from returned disks, the strides differ and the band fails with `EIO`.
