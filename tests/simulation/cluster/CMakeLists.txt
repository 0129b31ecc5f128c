seamfs_add_library(seamfs_simulation_cluster seamfs_simulation_runtime seamfs_simulation_disk
                   seamfs_simulation_metadata seamfs_filesystem seamfs_server seamfs_manager)
