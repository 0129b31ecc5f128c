# A zeroed tail, then SIGBUS, beside a local writer

- **Found by** an independent tester of the mount, a model.
- **Symptom.** In 0.2.0, `fstat` and then `sendfile` or a mapping returned zeros at a record boundary while a writer on the same
  mount extended the file. With pages dropped before every raise of the size, the script saw no zeros, but its mapping got
  SIGBUS below the size from `fstat`.
- **Cause.** `refresh_size` gave the kernel one size and then replied with the newest known one. A write in between made that
  larger than the kernel's.
- **Fix.** The reply has at most the queried size, which the kernel has by then. If the file has grown since, the kernel is made
  to ignore the reply.
- **Test.** `test_mapping_has_all_bytes_below_the_size_of_fstat`. It repeats the race instead of forcing it, and failed without
  the fix. The tester's script passed ten runs each with `sendfile` and a mapping.
- **Cost.** One more notification for a `stat` that races with growth.
- **Lead.** By reading, the reply to the probe's LOOKUP can raise the size without dropping the old last page first. Two runs
  beside another node's `chmod` loop did not show it. The probe for a mode or owner now raises the size by notification first, and the kernel is made to ignore
  a reply that could only raise it. No test forces that race.
