#pragma once

#include <cstdlib>
#include <cstring>
#include <filesystem>

#include "shared/common/result.h"

namespace seamfs {

// Returns the path of a new, empty directory, which the caller removes.
inline std::filesystem::path create_temporary_directory(
    const std::filesystem::path& parent = std::filesystem::temp_directory_path()) {
  std::string path = parent / "seamfs-XXXXXX";
  SEAMFS_CHECK(mkdtemp(path.data()) != nullptr, "mkdtemp {}: {}", path, std::strerror(errno));
  return path;
}

}  // namespace seamfs
