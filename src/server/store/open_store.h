#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "server/store/store.h"
#include "shared/common/runtime.h"

namespace seamfs {

struct StoreOptions {
  std::filesystem::path data_directory;
  std::string cluster_id;
  ServerId server_id = 0;
  uint32_t disk_index = 0;  // Stored in a directory that has none yet.
  // For the payload cache, the extent-map cache, write buffers and RocksDB.
  uint64_t memory_budget_bytes = kGiB;
  // For the segments. Without it, the file system's free space is the limit.
  std::optional<uint64_t> capacity_limit_bytes;
  // For tests: little data then causes many table files, checkpoints, evictions and compactions.
  bool has_tiny_thresholds = false;
};

// Locks the data directory, formats it if it is missing or empty, and starts its I/O threads.
// Blocks, so call it without the runtime lock; Store::open() then opens the index and replays the
// log. Fails for a directory of another cluster or server, a newer format, and a directory that a
// running server has locked. Destroy the store after `runtime` has stopped and before `runtime`
// is destroyed.
Result<std::unique_ptr<Store>> open_store(Runtime& runtime, const StoreOptions& options);

}  // namespace seamfs
