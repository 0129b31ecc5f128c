pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3>=3.14)
seamfs_add_library(seamfs_fuse RECURSIVE seamfs_api seamfs_command seamfs_metrics absl::strings PkgConfig::FUSE)
target_compile_definitions(seamfs_fuse PRIVATE FUSE_USE_VERSION=312)

# mount(8) searches /sbin for helpers.
install(PROGRAMS mount.seamfs DESTINATION ${CMAKE_INSTALL_SBINDIR})
