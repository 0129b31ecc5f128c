add_executable(seamfs_cli main.cc)
set_target_properties(seamfs_cli PROPERTIES OUTPUT_NAME seamfs)
target_link_libraries(seamfs_cli PRIVATE seamfs_admin seamfs_daemon seamfs_deployment
                      seamfs_bench seamfs_fuse seamfs_inspect)
install(TARGETS seamfs_cli)
