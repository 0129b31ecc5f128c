#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "server/store/store.h"
#include "shared/common/runtime.h"

namespace seamfs {

struct StoreOptions {
  // One for each disk, in any order. Directories may be added.
  std::vector<std::filesystem::path> data_directories;
  std::string cluster_id;
  ServerId server_id = 0;
  // For the payload cache, the extent-map cache, write buffers and RocksDB, over all disks.
  uint64_t memory_budget_bytes = kGiB;
  // For the segments of each directory. Without it, the file system's free space is the limit.
  std::optional<uint64_t> capacity_limit_bytes;
};

// Locks the data directories, formats those that are missing or empty, and starts their I/O
// threads. Blocks, so call it without the runtime lock; Store::open() then replays the log.
// Fails for a directory of another cluster or server, a newer format, and a directory that a
// running server has locked. Destroy the store after `runtime` has stopped and before `runtime`
// is destroyed.
Result<std::unique_ptr<Store>> open_store(Runtime& runtime, const StoreOptions& options);

}  // namespace seamfs
