# An append's count omitted saved bytes

- **Found by** reading, with a failover as the suspected trigger. A restart of all servers between two holes does not end the call.
- **Symptom.** A piece of an append fills the holes [around another node's write](write-into-a-running-append.md) one at a time. If a later
  hole failed, the whole piece did, although its first bytes were saved. A program that wrote the remainder stored them twice.
- **Fix.** The piece replies with the count up to the failed hole.
- **Test.** `test_count_includes_every_saved_byte` causes the error with 129 truncates, which overflow the file's record.
