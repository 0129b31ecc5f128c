# The removal of set-ID bits undid a concurrent chmod

- **Found by** an independent tester of [the set-ID fix](set-id-bits-survive-a-write.md), a model.
- **Symptom.** A user writes a file of mode 4755 while another node sets mode 600. The `chmod` succeeds, and the mode ends as 755 (8 of 60 rounds).
- **Cause.** The removal read the mode, waited for the node's flushes, and then set the whole mode as the mount's user. `open` had the same race.
- **Fix.** The removal acts as a user who owns no file. The manager lets such a user only clear set-ID bits, so it refuses an outdated mode.
  It then [tries again](chmod-cancels-a-set-id-removal.md) with the new mode.
- **Cost.** One more manager request when a set-ID file is opened for writing.
- **Limit.** A leading manager of 0.2.0 makes no such check.
- **Test.** `test_late_removal_of_set_id_bits_keeps_a_newer_mode`.
