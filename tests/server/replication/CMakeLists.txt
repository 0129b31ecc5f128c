seamfs_add_library(seamfs_replication_fixture seamfs_replication seamfs_placement
                   seamfs_simulation_runtime seamfs_simulation_disk)
seamfs_add_test(replication_test seamfs_replication_fixture)
