# `holes` and `seal --check` pass a record that is corrupt on all replicas

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Reads of the record fail with `EIO`. `seamfs status` exits with 1, says without end that it repairs segments, and names no file.
  `holes` exits with 0, and `seal --check` seals.
- **Cause.** Both read only the index, unless the map records a loss. A chunk that no replica can repair does not reach the map.
- **Open.** No fix was tried. It needs a report of such chunks from the servers to the map, which changes the protocol.
- **Test.** `test_holes_fails_for_records_that_no_replica_has`, expected to fail.

**Ended in 0.4.0.** A primary with a damaged segment or a finding marks the entries of its listings, and both commands read
those bytes. That needs no change of the map, and holds from the first start, because damaged segments are stored. A target reports
the files whose repair has failed, and status names them.
