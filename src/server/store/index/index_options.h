#pragma once

#include "shared/common/types.h"

namespace seamfs::store {

// The defaults are the production values, except that open_store() derives the cache size from its
// memory budget.
struct IndexOptions {
  uint64_t block_cache_bytes = 8 * kMiB;
  uint64_t block_bytes = 4 * kKiB;
  uint64_t table_file_bytes = 8 * kMiB;
  // The journal's commits may reach this size without a new snapshot, however small the old one is.
  uint64_t min_snapshot_interval_bytes = 4 * kMiB;
  // Values are archived once they have these sizes, while the index is busy and while it is idle.
  uint64_t min_archive_bytes = 4 * kMiB;
  uint64_t min_idle_archive_bytes = 32 * kKiB;
  Duration maintenance_interval = std::chrono::seconds(1);
};

}  // namespace seamfs::store
