find_package(OpenSSL 3 REQUIRED)
seamfs_add_library(seamfs_rpc seamfs_protocol OpenSSL::SSL)
