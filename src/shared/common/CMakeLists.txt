pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
seamfs_add_library(seamfs_common spdlog::spdlog absl::btree absl::flat_hash_map
                   absl::inlined_vector PkgConfig::ISAL Threads::Threads)
target_include_directories(seamfs_common PUBLIC ${PROJECT_SOURCE_DIR}/src)
