find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
seamfs_add_library(seamfs_etcd seamfs_common absl::strings CURL::libcurl OpenSSL::SSL
                   nlohmann_json::nlohmann_json protobuf::libprotobuf)
