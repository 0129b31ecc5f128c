add_executable(seamfs_cli main.cc)
set_target_properties(seamfs_cli PROPERTIES OUTPUT_NAME seamfs)
target_link_libraries(seamfs_cli PRIVATE seamfs_admin seamfs_bench seamfs_copy seamfs_fuse
                      seamfs_inspect seamfs_protection seamfs_survey)
if(SEAMFS_BUILD_SERVER)
  target_link_libraries(seamfs_cli PRIVATE seamfs_daemon seamfs_deployment)
  target_compile_definitions(seamfs_cli PRIVATE SEAMFS_BUILD_SERVER)
endif()
# Servers free much of their memory on another thread than the one that allocated it, which is slow
# in glibc. Sanitizers bring their own allocator.
if(NOT SEAMFS_SANITIZERS)
  pkg_check_modules(JEMALLOC REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(seamfs_cli PRIVATE PkgConfig::JEMALLOC)
endif()
install(TARGETS seamfs_cli)
