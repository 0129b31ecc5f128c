seamfs_add_test(client_test seamfs_client seamfs_simulation_cluster)
seamfs_add_rule_test(L6.send_time client_test
                     ScriptedServerTest.CacheIsUnusedWithoutARenewalThatWasRequestedRecently)
seamfs_add_rule_test(M11.lock client_test AttributeTest.LockWaitsUntilAManagerConfirmsItsFile)
seamfs_add_rule_test(M11.lock_others client_test AttributeTest.LockConfirmsTheOtherOpenFiles)
seamfs_add_rule_test(M11.slow_manager client_test AttributeTest.LinkCountWaitsForASlowManager)
