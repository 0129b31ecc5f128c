find_package(OpenSSL 3 REQUIRED)
seamfs_add_library(seamfs_cluster seamfs_protocol OpenSSL::Crypto)
