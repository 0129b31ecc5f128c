#include "server/store/open_store.h"

#include "server/store/data_directory.h"
#include "server/store/file_device.h"
#include "server/store/log_store.h"
#include "server/store/multi_disk_store.h"
#include "server/store/rocksdb_index.h"

namespace seamfs {
namespace {

// For each disk's staging buffers, and for a checkpoint on its way into RocksDB.
constexpr uint64_t kFixedDiskBytes = 96 * kMiB;

Result<std::unique_ptr<Store>> open_disk(Runtime& runtime, const StoreOptions& options,
                                         const std::filesystem::path& path, uint64_t cache_bytes) {
  auto lock = store::claim_data_directory(path, options.cluster_id, options.server_id);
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

}  // namespace

Result<std::unique_ptr<Store>> open_store(Runtime& runtime, const StoreOptions& options) {
  const size_t disk_count = options.data_directories.size();
  if (disk_count == 0) return make_error(EINVAL, "data_directories is empty");
  const uint64_t disk_budget_bytes = options.memory_budget_bytes / disk_count;
  const uint64_t cache_bytes =
      disk_budget_bytes - std::min(kFixedDiskBytes, disk_budget_bytes / 4 * 3);
  std::vector<std::unique_ptr<Store>> disks;
  for (const std::filesystem::path& path : options.data_directories) {
    auto disk = open_disk(runtime, options, path, cache_bytes);
    SEAMFS_RETURN_IF_ERROR(disk);
    disks.push_back(std::move(*disk));
  }
  if (disk_count == 1) return std::move(disks.front());
  return store::create_multi_disk_store(std::move(disks));
}

}  // namespace seamfs
