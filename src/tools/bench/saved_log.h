#pragma once

#include <cstdint>
#include <vector>

#include "shared/common/result.h"

// A local text file whose line w holds the number of records that writer w has saved. It survives
// SIGKILL of the benchmark, and is never ahead of the truth.

namespace seamfs::bench {

Status create_saved_log(const std::string& path, uint32_t writer_count);
Result<std::vector<uint64_t>> read_saved_log(const std::string& path, uint32_t writer_count);
Status update_saved_log(const std::string& path, uint32_t writer, uint64_t record_count);

}  // namespace seamfs::bench
