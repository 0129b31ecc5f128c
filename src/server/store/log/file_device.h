#pragma once

#include <filesystem>
#include <memory>

#include "server/store/log/segment_device.h"
#include "server/store/posix_file.h"
#include "shared/common/runtime.h"

namespace seamfs::store {

// Returns the production SegmentDevice, with one file for each segment in `directory`, which it
// creates if necessary. It keeps `lock` open until its last write has ended. Blocks.
Result<std::unique_ptr<SegmentDevice>> open_file_device(Runtime& runtime,
                                                        const std::filesystem::path& directory,
                                                        PosixFile lock);

}  // namespace seamfs::store
