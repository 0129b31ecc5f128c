# A test removed segments while their server audited them

`test_checks_fail_for_records_that_no_replica_has` failed once under ASan. Its traceback was lost, because two other tests lacked the marker `loads_library`,
ended their workers and with them pytest's report.

The servers' logs show that the first server's audit ran between the removal of its first and second segment, and that the test ended 0.8 s later, before any other damage was reported.
So the exception came from the removal loop, and no assertion about the product had been reached. The likely one is `FileNotFoundError`: damage triggers a checkpoint, which lets the
server delete unused segments, and this server had one more segment than usual. **That is not confirmed.** 24 repetitions passed, and so did four with a delay after the first removal.

The test now pauses the servers while it removes their segments, so none can delete or repair one meanwhile. Its assertions are unchanged.
