find_package(OpenSSL 3 REQUIRED)
seamfs_add_library(seamfs_rpc seamfs_protocol OpenSSL::SSL)
target_link_libraries(seamfs_rpc PRIVATE seamfs_asio)

# Debian has libipsec-mb-dev only for x86-64.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(seamfs_rpc PRIVATE ${IPSEC_MB_LIBRARY})
  target_compile_definitions(seamfs_rpc PRIVATE SEAMFS_HAS_IPSEC_MB)
endif()
