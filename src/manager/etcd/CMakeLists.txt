find_package(CURL 7.84 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
seamfs_add_library(seamfs_etcd seamfs_protocol absl::strings CURL::libcurl OpenSSL::SSL
                   nlohmann_json::nlohmann_json)
target_link_libraries(seamfs_etcd PUBLIC seamfs_asio PRIVATE seamfs_rpc)
