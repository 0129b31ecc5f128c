#pragma once

#include <memory>

#include "server/store/index/index.h"
#include "server/store/log/segment_device.h"
#include "server/store/log_store_options.h"
#include "server/store/store.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// Returns the Store of one disk: a deterministic state machine that appends every mutation to a
// segment log on `device`, and checkpoints its extent maps to `index`.
std::unique_ptr<Store> create_log_store(Runtime& runtime, std::unique_ptr<SegmentDevice> device,
                                        std::unique_ptr<Index> index,
                                        const LogStoreOptions& options);

}  // namespace seamfs::store
