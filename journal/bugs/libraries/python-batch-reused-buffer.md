# `pwrite_batch` stored a generator's last record at every offset

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A generator refilled one buffer for each record. Every offset got the last content, and no call failed.
- **Cause.** `pwrite_batch` collected pointers for the whole iterable before the library copied any byte.
- **Fix.** It copies each buffer as it arrives, unless the batch is a list or a tuple.
- **Test.** `test_pwrite_batch_stores_each_content_of_a_reused_buffer`.
- **Cost.** One more copy of a batch that comes from an iterator.
