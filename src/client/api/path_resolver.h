#pragma once

#include <string_view>

#include "client/api/blocking_client.h"

namespace seamfs {

inline constexpr int kMaxSymlinkCount = 40;

enum class FinalSymlink { kFollow, kKeep };

struct ResolvedPath {
  wire::Inode parent;
  std::string name;                  // Empty if the path is the root or ends in "." or "..".
  std::optional<wire::Inode> inode;  // Absent if only the last component does not exist.
  bool has_trailing_slash = false;
  int symlink_count = 0;  // Those that were followed.
};

// Walks `path` from the root and checks search permissions. An absolute symbolic link also starts
// at the root of the file system.
Result<ResolvedPath> resolve_path(BlockingClient& client, std::string_view path,
                                  FinalSymlink final_symlink, bool is_for_open = false,
                                  int max_symlink_count = kMaxSymlinkCount);

// As resolve_path(), and fails with ENOENT unless the result has an inode.
Result<ResolvedPath> resolve_existing_path(BlockingClient& client, std::string_view path,
                                           FinalSymlink final_symlink, bool is_for_open = false,
                                           int max_symlink_count = kMaxSymlinkCount);

}  // namespace seamfs
