find_package(CURL 7.84 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
seamfs_add_library(seamfs_etcd seamfs_protocol absl::strings CURL::libcurl OpenSSL::SSL
                   nlohmann_json::nlohmann_json)
# Asio 1.22 does not detect the coroutine support of Clang 19, which clang-tidy uses.
target_compile_definitions(seamfs_etcd PRIVATE ASIO_HAS_CO_AWAIT=1 ASIO_HAS_STD_COROUTINE=1)
