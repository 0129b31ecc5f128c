#pragma once

#include <cstdint>

namespace seamfs {

// An unlisted, read-only extended attribute of each inode of a mount, with what stat() cannot show.
inline constexpr const char* kMountAttributeName = "system.seamfs.inode";

// Its value, in the byte order of the host.
struct MountAttribute {
  static constexpr uint64_t kProtected = 1;
  static constexpr uint64_t kWriteOnce = 2;
  static constexpr uint64_t kSealed = 4;

  uint64_t installation_id = 0;
  uint64_t flags = 0;
};

}  // namespace seamfs
