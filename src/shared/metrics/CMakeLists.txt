find_package(prometheus-cpp REQUIRED)
seamfs_add_library(seamfs_metrics seamfs_common protobuf::libprotobuf prometheus-cpp::pull)
