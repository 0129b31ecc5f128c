seamfs_add_test(rpc_test seamfs_rpc)
