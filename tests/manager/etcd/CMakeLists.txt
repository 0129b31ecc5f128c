seamfs_add_library(seamfs_etcd_fixture seamfs_etcd seamfs_rpc GTest::gtest)
target_include_directories(seamfs_etcd_fixture PUBLIC ${PROJECT_SOURCE_DIR}/tests)
seamfs_add_test(etcd_test seamfs_etcd_fixture)
