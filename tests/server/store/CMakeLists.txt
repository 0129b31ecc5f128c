seamfs_add_library(seamfs_store_testing seamfs_simulation_disk seamfs_simulation_runtime)
pkg_check_modules(ROCKSDB REQUIRED IMPORTED_TARGET rocksdb)
seamfs_add_test(store_test seamfs_store_testing PkgConfig::ROCKSDB)
target_compile_definitions(store_test PRIVATE
                           SEAMFS_STORE_TEST_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
seamfs_add_fuzzer(segment_parser seamfs_store)

add_executable(store_benchmark store_benchmark_main.cc)
target_link_libraries(store_benchmark PRIVATE seamfs_store_testing)
seamfs_add_rule_test(U3.version store_test
                     DiskFormatTest.ExtentsOfFormat1KeepTheVersionOfTheirChunk)
seamfs_add_rule_test(D1.packing store_test PackedStoreTest.KeepsChangesThatRaceWithPacking)
seamfs_add_rule_test(D1.block store_test
                     PackedStoreTest.MissingBlockFailsTheStoreInsteadOfYieldingAHole)

add_executable(index_size index_size_main.cc)
target_link_libraries(index_size PRIVATE seamfs_store_testing)
