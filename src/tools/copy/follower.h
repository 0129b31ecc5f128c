#pragma once

#include <functional>

#include "tools/copy/transfer/tree_copier.h"

namespace seamfs::copy {

// Runs rounds of the copier that `connect` returns, until SIGTERM or SIGINT, and retries whatever
// fails. Serves metrics at `metrics_address` unless it is empty. After the signal it runs the
// copier to completion, and returns whether that succeeded.
Result<bool> follow(const std::function<Result<std::unique_ptr<TreeCopier>>()>& connect,
                    const std::string& metrics_address, Progress& progress);

}  // namespace seamfs::copy
