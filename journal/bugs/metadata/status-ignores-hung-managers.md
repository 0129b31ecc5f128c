# Status was Healthy while both standby managers hung

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** With both standbys paused, `seamfs status` exited with 0. Stopping the leader then left no manager.
- **Cause.** The probe warned only of a connection that failed within 0.1 s, and the kernel accepts connections for a paused process.
- **Fix.** If nothing else needs attention, status waits for each manager's handshake, and warns after the connect timeout.
- **Test.** `test_status_warns_of_each_paused_manager`.
- **Cost.** Status then takes 10 s by default, and `--wait` can end that much later.
