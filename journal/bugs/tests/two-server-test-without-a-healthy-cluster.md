# The test of two destroyed servers failed on a cluster that was not healthy

- **Found by** CI: under TSan, `accept-loss` once reported a loss in `test_survey_survives_two_destroyed_servers_and_a_crash_of_all_others`.
- **Cause.** The test was wrong. Two servers can be lost without a loss only while every group has an in-sync member elsewhere, and it did not
  check that. CI's logs show three servers that stalled for 2 s each while the packages were built, the last one just before the kill.
  Pausing that server gives the groups of CI's message.
- **Wrong guess.** That the survivors' reaction between the two kills loses a witness. 40 runs with gaps from 0.1 to 1.2 s passed.
  That TSan's symbolizer caused the stalls: a run that loaded it had none.
- **Fix.** The test pauses all servers, reads the in-sync sets, and kills the two only if each set has another member. It runs `accept-loss` only
  after all survivors have registered. Its assertions are unchanged. CI runs no build or ctest beside the cluster tests.
- **Test.** With a forced stall of one of the five other servers, the old test failed 3 of 5 runs and the new one 0 of 10.
- **Cost.** None in the product.
