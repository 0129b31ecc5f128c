# A layout that was derived without some disks stayed wrong

- **Found by** the simulator, in 1 of 8,000 seeds of `--faults metadata_loss`.
- **Symptom.** After several recoveries with `--accept-loss`, between which the missing disks returned, a saved record read as zeros.
- **Cause.** The first recovery saw two of the file's four chunks, and gave it three groups instead of two. The later ones listed
  only files without a name, and this one had a name in `lost+found`. Files whose groups store their layout were not affected.
- **Fix.** A recovery lists the chunks of all files if the previous one could not list some disks.
- **Test.** `LayoutIsCorrectedWhenMissingDisksReturn`. The seed passed with only this change.
- **Cost.** That recovery takes time in proportion to all chunks.

## Until the disks returned

- **Symptom.** Such a file read as zeros or as shorter. A write to it made the next recovery fail with "fit no layout".
- **Cause.** The recovery used the first layout that fitted the listed chunks, although others fitted too.
- **Fix.** If another fitting layout includes a group with missing disks or an accepted loss, the map marks the file. Its stored
  bytes stay readable, its holes and size fail with `EIO`, and writes and truncates fail with `EPERM`. A recovery that lists those
  groups corrects the layout and clears the mark.
- **Test.** `LayoutDerivedWithoutSomeDisksReturnsNoZeros`, which failed without the fix.
- **Cost.** If the disks never return, the file stays read-only, even if its layout is right. Most files of a few chunks are ambiguous.

## That fix marked intact files after an earlier loss

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Long after an `accept-loss`, an inexact recovery with all disks made new files read-only, and their `stat` failed.
- **Cause.** Every group with an accepted loss counted as unlisted, also for files that were created after the loss.
- **Fix.** A loss counts only for the inodes that it covers.
- **Test.** `EarlierAcceptedLossDoesNotAffectAFoundFile`, which failed without the fix.
