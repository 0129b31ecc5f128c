seamfs_add_library(seamfs_client seamfs_client_flush)
file(GLOB component_sources CONFIGURE_DEPENDS cache/*.cc leases/*.cc prefetch/*.cc)
target_sources(seamfs_client PRIVATE ${component_sources})
