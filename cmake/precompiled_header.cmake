# Parsing these headers is half of the compile time of a typical file.
file(CONFIGURE OUTPUT generated/precompiled_header.cc CONTENT "")
add_library(seamfs_precompiled_header STATIC ${CMAKE_BINARY_DIR}/generated/precompiled_header.cc)
target_link_libraries(seamfs_precompiled_header PRIVATE seamfs_protocol)
target_compile_options(seamfs_precompiled_header PRIVATE -fpch-preprocess)
target_precompile_headers(
  seamfs_precompiled_header PRIVATE
  <algorithm> <chrono> <deque> <expected> <filesystem> <functional> <list> <map> <memory> <mutex>
  <optional> <random> <ranges> <set> <span> <thread> <variant> <vector>
  <absl/container/btree_map.h> <absl/container/btree_set.h> <absl/container/flat_hash_map.h>
  <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h> <spdlog/spdlog.h>
  <shared/protocol/envelope.pb.h>)
