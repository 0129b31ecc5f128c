# A layout that was derived without some disks stayed wrong

- **Found by** the simulator, in 1 of 8,000 seeds of `--faults metadata_loss`.
- **Symptom.** After several recoveries with `--accept-loss`, between which the missing disks returned, a saved record read as zeros.
- **Cause.** The first recovery saw two of the file's four chunks, and gave it three groups instead of two. The later ones listed
  only files without a name, and this one had a name in `lost+found`. Files whose groups store their layout were not affected.
- **Fix.** A recovery lists the chunks of all files if the previous one could not list some disks.
- **Test.** `LayoutIsCorrectedWhenMissingDisksReturn`. The seed passed with only this change.
- **Cost.** That recovery takes time in proportion to all chunks.
- **Limit.** Until the disks return, such a file can still have the wrong layout.
