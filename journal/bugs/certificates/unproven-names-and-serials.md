# `authorize`, `revoke` and `init` reported success without a proof

| Found by | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| A review by a model | `authorize` with a misspelled name exited with 0, and the intended certificate kept its access to every file | Only a warning | The name comes from a certificate: the one beside the admin file, or a path | `test_authorizations.py` |
| A review by a model | `revoke` exited with 0 for the serial number of an unreachable manager or of a manager's earlier certificate, which still worked | It looked only for a disproof | Without a session that uses the number, it revokes it and exits with 1 | `test_revoke_works_while_a_manager_is_down` |
| A tester (a model) | After the growth to five managers, named clients could not connect while a new one led | `init` rewrote their files only with `--renew` | It rewrites all | `test_init_updates_the_managers_of_named_clients` |

Refusing an unproven revocation was rejected, because a stolen certificate must be revocable while its holder is not connected. The cost is an exit status of 1 in that case.
