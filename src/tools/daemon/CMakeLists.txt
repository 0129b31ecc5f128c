seamfs_add_library(seamfs_daemon seamfs_command seamfs_config seamfs_etcd seamfs_manager
                   seamfs_metrics seamfs_rpc seamfs_server seamfs_store)
target_link_libraries(seamfs_daemon PRIVATE seamfs_asio)
