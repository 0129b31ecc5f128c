#pragma once

#include <functional>
#include <memory>

#include "server/store/index/index.h"
#include "server/store/log_store_options.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// Returns an index that keeps its rows in `base`, and packs idle chunk rows into blocks in the
// background. Its user cannot tell, except that a packed row lacks the checksums that are in
// trailers. `handle_failure` receives the errors of packing.
std::unique_ptr<Index> create_packed_index(Runtime& runtime, std::unique_ptr<Index> base,
                                           const PackingOptions& options,
                                           std::function<void(const Error&)> handle_failure);

}  // namespace seamfs::store
