seamfs_add_library(seamfs_server_harness seamfs_server seamfs_placement seamfs_simulation_runtime
                   seamfs_simulation_disk)
seamfs_add_test(server_test seamfs_server_harness seamfs_client_routing)
