#pragma once

#include <filesystem>
#include <string>

#include "server/store/posix_file.h"

namespace seamfs::store {

inline constexpr uint32_t kDiskFormatVersion = 1;

// Locks `path` and checks its identity file, or writes one if the directory is missing or empty.
// The lock lasts as long as the result.
Result<PosixFile> claim_data_directory(const std::filesystem::path& path,
                                       const std::string& cluster_id, ServerId server_id);

}  // namespace seamfs::store
