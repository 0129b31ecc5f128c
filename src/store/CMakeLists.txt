pkg_check_modules(ROCKSDB REQUIRED IMPORTED_TARGET rocksdb)
seamfs_add_library(seamfs_store seamfs_common)
target_link_libraries(seamfs_store PRIVATE PkgConfig::ROCKSDB uring)
