seamfs_add_library(seamfs_deployment seamfs_admin seamfs_command seamfs_config seamfs_manager
                   seamfs_rpc)
target_link_libraries(seamfs_deployment PRIVATE seamfs_asio)
