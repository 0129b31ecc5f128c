#pragma once

#include <filesystem>
#include <memory>

#include "server/store/index.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// Returns the production Index of a data directory: a RocksDB database in index/, and a journal
// of its commits in segments/. Whenever one of them is found damaged, it is rebuilt from the
// other. If both are, they are moved to damaged/, and the index is empty from the next start on.
// Blocks.
Result<std::unique_ptr<Index>> open_rocksdb_index(Runtime& runtime,
                                                  const std::filesystem::path& data_directory,
                                                  uint64_t block_cache_bytes);

}  // namespace seamfs::store
