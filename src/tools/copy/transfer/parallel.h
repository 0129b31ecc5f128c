#pragma once

#include <functional>

#include "shared/common/result.h"

namespace seamfs::copy {

// Calls `run(index)` for the indexes below `count`, starting them in ascending order on up to
// `thread_count` threads. Starts none after the first error, which it returns.
Status run_in_parallel(size_t count, size_t thread_count, const std::function<Status(size_t)>& run);

}  // namespace seamfs::copy
