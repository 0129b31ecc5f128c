seamfs_add_library(seamfs_server_harness seamfs_server seamfs_placement seamfs_simulation_runtime
                   seamfs_simulation_disk)
seamfs_add_test(server_test seamfs_server_harness seamfs_client_routing)
seamfs_add_rule_test(L5.renewal server_test SessionTest.ReportsFenceOnlyAfterItsRenewalHasRunOut)
seamfs_add_rule_test(L15.serial server_test
                     ReadTest.ReleaseEndsOnlyTheRevokedBytesOfEarlierLookupLeases)
seamfs_add_rule_test(L15.awaited server_test ReadTest.QueuedWriteWaitsForNoNewLookupLease)
seamfs_add_rule_test(L1.budget server_test LeaseTest.SpeculationAmongManyLeasesGetsItsFirstSlots)
