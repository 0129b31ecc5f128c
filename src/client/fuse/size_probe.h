#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// Lowers the kernel's cached size of a file. No notification does that, and the kernel ignores a
// reply that races with another call, so the mount looks the file up through its own mount point
// until a reply is applied. For that each inode has a secret name in the root. Thread-safe.
class SizeProbe {
 public:
  explicit SizeProbe(std::filesystem::path mount_point);

  // Returns the inode that `name` stands for, if it is a secret name.
  [[nodiscard]] std::optional<InodeId> parse_name(std::string_view name) const;
  // Returns the cached size after one lookup. Fails with ETIMEDOUT, because the lookup may need a
  // lock that the caller's own request holds.
  [[nodiscard]] Result<uint64_t> probe_size(InodeId inode, Duration timeout) const;

 private:
  std::filesystem::path mount_point_;
  std::string name_prefix_;
};

}  // namespace seamfs
