seamfs_add_library(seamfs_manager_fixture seamfs_manager seamfs_simulation_metadata
                   seamfs_simulation_runtime GTest::gtest)
seamfs_add_test(manager_test seamfs_manager_fixture)
seamfs_add_rule_test(L10.conflict manager_test SessionTest.RenewalAfterLongSilenceHoldsAcrossFailover)
