#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>

#include "shared/common/result.h"

// What these functions have written survives a power loss once they return. They block.

namespace seamfs {

// Persists the creations, renames and deletions of entries in the directory `path`.
Status sync_directory(const std::filesystem::path& path);
// Creates the directory `path` and its missing ancestors.
Status create_synced_directories(const std::filesystem::path& path);
// Replaces or creates the file `path` atomically, and creates its missing directories. A crash
// may leave a temporary file whose name is that of `path`, a dot and a random suffix.
Status replace_file(const std::filesystem::path& path, std::string_view contents, mode_t mode);

}  // namespace seamfs
