#pragma once

#include <filesystem>
#include <memory>

#include "server/store/index.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// Returns the production Index: a RocksDB database in `directory`, without a write-ahead log.
// Creates it if necessary. Blocks.
Result<std::unique_ptr<Index>> open_rocksdb_index(Runtime& runtime,
                                                  const std::filesystem::path& directory,
                                                  uint64_t block_cache_bytes);

}  // namespace seamfs::store
