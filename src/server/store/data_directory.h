#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "server/store/posix_file.h"
#include "shared/common/disk_id.h"

namespace seamfs::store {

inline constexpr uint32_t kDiskFormatVersion = 4;

// Locks `path` and checks its identity file, or writes one if the directory is missing or empty.
// Migrates an identity of an older format. The lock lasts as long as the result.
Result<PosixFile> claim_data_directory(const std::filesystem::path& path,
                                       const std::string& cluster_id, ServerId server_id,
                                       uint32_t disk_index);

// Returns nothing for a directory that is missing, empty or of format 1. Fails for a directory of
// another cluster or server.
Result<std::optional<uint32_t>> read_disk_index(const std::filesystem::path& path,
                                                const std::string& cluster_id, ServerId server_id);

// The next two require a claimed directory.
Result<DiskId> read_disk_id(const std::filesystem::path& path);
// Gives the directory a new ID, durably. A store that has lost data calls this before it repairs
// itself, so that what it still has is no evidence of what its groups held (R6).
Status renew_disk_id(const std::filesystem::path& path);

}  // namespace seamfs::store
