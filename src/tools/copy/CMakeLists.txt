find_package(CURL REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(pugixml REQUIRED)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
seamfs_add_library(seamfs_copy RECURSIVE seamfs_api seamfs_command seamfs_metrics absl::strings
                   absl::time CURL::libcurl OpenSSL::Crypto pugixml::pugixml
                   PkgConfig::XXHASH)
