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
};

}  // namespace seamfs::store
