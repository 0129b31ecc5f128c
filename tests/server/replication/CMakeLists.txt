seamfs_add_library(seamfs_replication_fixture seamfs_replication seamfs_placement
                   seamfs_simulation_runtime seamfs_simulation_disk)
seamfs_add_test(replication_test seamfs_replication_fixture)
seamfs_add_rule_test(R9.version replication_test
                     ScatteredDamageTest.RepairUsesAnOlderChunkForAnExtentThatARepairCopied)
