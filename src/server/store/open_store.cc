#include "server/store/open_store.h"

#include "server/store/data_directory.h"
#include "server/store/index/rocksdb_index.h"
#include "server/store/log/file_device.h"
#include "server/store/log_store.h"

namespace seamfs {
namespace {

// For each disk's staging buffers, and for a checkpoint on its way into RocksDB.
constexpr uint64_t kFixedDiskBytes = 96 * kMiB;

void apply_tiny_thresholds(store::IndexOptions& index, store::LogStoreOptions& log) {
  using namespace std::chrono_literals;
  index = {.block_cache_bytes = 64 * kKiB,
           .block_bytes = 128,
           .table_file_bytes = kKiB,
           .min_snapshot_interval_bytes = 4 * kKiB,
           .min_archive_bytes = 256,
           .min_idle_archive_bytes = 64,
           .maintenance_interval = 100ms};
  log.segment_bytes = 2 * kMiB;
  log.frame_bytes = 128 * kKiB;
  log.checkpoint_bytes = 4 * kMiB;
  log.checkpoint_change_count = 200;
  log.checkpoint_interval = 200ms;
  log.payload_cache_bytes = log.read_cache_bytes = 256 * kKiB;
  log.row_cache_bytes = 4 * kKiB;
  log.max_row_extent_count = 16;
  log.step_chunk_count = 3;
  log.step_extent_count = 64;
  log.step_bytes = 128 * kKiB;
  log.scrub_interval = 30s;
  log.packing = {.idle_time = 50ms,
                 .step_interval = 50ms,
                 .block_extent_count = 16,
                 .fragment_block_extent_count = 16,
                 .min_chunk_count = 1,
                 .step_extent_count = 4096,
                 .cache_bytes = 8 * kKiB};
}

}  // namespace

Result<std::unique_ptr<Store>> open_store(Runtime& runtime, const StoreOptions& options) {
  const std::filesystem::path& path = options.data_directory;
  const uint64_t budget_bytes = options.memory_budget_bytes;
  const uint64_t cache_bytes = budget_bytes - std::min(kFixedDiskBytes, budget_bytes / 4 * 3);
  auto lock =
      store::claim_data_directory(path, options.cluster_id, options.server_id, options.disk_index);
  SEAMFS_RETURN_IF_ERROR(lock);
  // The rest is left for the allocator's rounding and free lists.
  store::IndexOptions index_options{.block_cache_bytes = cache_bytes / 16};
  store::LogStoreOptions log_options{.payload_cache_bytes = cache_bytes / 16 * 9,
                                     .read_cache_bytes = cache_bytes / 16,
                                     .row_cache_bytes = cache_bytes / 16,
                                     .capacity_limit_bytes = options.capacity_limit_bytes,
                                     .packing = {.cache_bytes = cache_bytes / 16}};
  if (options.has_tiny_thresholds) apply_tiny_thresholds(index_options, log_options);
  auto index = store::create_rocksdb_index(runtime, path, index_options);
  SEAMFS_RETURN_IF_ERROR(index);
  auto device = store::open_file_device(runtime, path / "segments", std::move(*lock));
  SEAMFS_RETURN_IF_ERROR(device);
  return store::create_log_store(runtime, std::move(*device), std::move(*index), log_options);
}

}  // namespace seamfs
