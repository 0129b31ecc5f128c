# `seamfs_chown` undid another node's change

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A change of the group restored the mode or owner that another node had just changed.
- **Cause.** The library sent the owner, group and mode of its earlier lookup.
- **Fix.** It sends only the requested fields, and the mode only to clear a set-ID bit.
- **Test.** `test_chown_of_the_group_keeps_another_nodes_owner`, which failed without the fix.
- **Cost.** None. For a file with a set-ID bit, a simultaneous `chmod` can still be undone.
