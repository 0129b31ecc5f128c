#include "server/store/open_store.h"

#include "server/store/data_directory.h"
#include "server/store/file_device.h"
#include "server/store/log_store.h"
#include "server/store/rocksdb_index.h"

namespace seamfs {
namespace {

// For each disk's staging buffers, and for a checkpoint on its way into RocksDB.
constexpr uint64_t kFixedDiskBytes = 96 * kMiB;

}  // namespace

Result<std::unique_ptr<Store>> open_store(Runtime& runtime, const StoreOptions& options) {
  const std::filesystem::path& path = options.data_directory;
  const uint64_t budget_bytes = options.memory_budget_bytes;
  const uint64_t cache_bytes = budget_bytes - std::min(kFixedDiskBytes, budget_bytes / 4 * 3);
  auto lock =
      store::claim_data_directory(path, options.cluster_id, options.server_id, options.disk_index);
  SEAMFS_RETURN_IF_ERROR(lock);
  auto index = store::open_rocksdb_index(runtime, path, cache_bytes / 16);
  SEAMFS_RETURN_IF_ERROR(index);
  auto device = store::open_file_device(runtime, path / "segments", std::move(*lock));
  SEAMFS_RETURN_IF_ERROR(device);
  // A quarter is left for the allocator's rounding and free lists.
  return store::create_log_store(runtime, std::move(*device), std::move(*index),
                                 {.payload_cache_bytes = cache_bytes / 16 * 9,
                                  .read_cache_bytes = cache_bytes / 16,
                                  .row_cache_bytes = cache_bytes / 16,
                                  .capacity_limit_bytes = options.capacity_limit_bytes});
}

}  // namespace seamfs
