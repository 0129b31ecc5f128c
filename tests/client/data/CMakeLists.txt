seamfs_add_test(client_test seamfs_client seamfs_simulation_cluster)
seamfs_add_rule_test(L6.send_time client_test
                     ScriptedServerTest.CacheIsUnusedWithoutARenewalThatWasRequestedRecently)
