#pragma once

#include <filesystem>
#include <memory>

#include "server/store/index/index.h"
#include "server/store/index/index_options.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// Returns the production Index of a data directory: a RocksDB database in index/, and a journal
// of its commits in segments/. Whenever one of them is found damaged, it is rebuilt from the
// other. If both are, they are moved to damaged/, and the index is empty from the next start on.
Result<std::unique_ptr<Index>> create_rocksdb_index(Runtime& runtime,
                                                    const std::filesystem::path& data_directory,
                                                    const IndexOptions& options);

}  // namespace seamfs::store
