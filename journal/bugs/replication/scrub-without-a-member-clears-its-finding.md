# A scrub without the differing member cleared its finding

- **Found by** a developer, a model, by reading, and reproduced in the simulator.
- **Symptom.** Only one backup had a chunk, and status named the file. A scrub while that backup was down ended the report until it
  returned. Meanwhile nothing warned the operator against removing the only intact copy.
- **Cause.** `GroupScrubber::finish_check` replaced a page's findings by the result of comparing the members that were present.
- **Fix.** A page keeps its findings unless three copies were compared.
- **Test.** `FindingOutlastsAScrubWithoutTheMemberThatDiffers` now also checks the status before the backup returns, and failed without the fix.
- **Cost.** While a group has two members, only deleting a reported file ends its report.
