#pragma once

#include <atomic>
#include <string>

#include "client/api/blocking_client.h"

namespace seamfs {

// The directory at which the mount starts. The kernel calls it FUSE_ROOT_ID. Thread-safe.
class MountRoot {
 public:
  explicit MountRoot(std::string path)
      : path_(std::move(path)), inode_(path_ == "/" ? kRootInode : 0) {}

  // Looks up the path, unless an earlier call has succeeded. The mount then stays in that
  // directory, also after a rename.
  Status resolve_inode(BlockingClient& client);
  // Returns 0 until resolve_inode() has succeeded.
  [[nodiscard]] InodeId get_inode() const { return inode_; }
  // Returns the inode of a FUSE node ID.
  [[nodiscard]] InodeId translate_node(uint64_t node_id) const {
    return node_id == kRootInode ? get_inode() : node_id;
  }

 private:
  const std::string path_;
  std::atomic<InodeId> inode_;
};

}  // namespace seamfs
