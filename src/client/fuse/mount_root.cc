#include "client/fuse/mount_root.h"

#include <sys/stat.h>

#include "client/api/path_resolver.h"
#include "shared/common/escape.h"

namespace seamfs {

Status MountRoot::resolve_inode(BlockingClient& client) {
  if (inode_ != 0) return {};
  const auto directory = resolve_existing_path(client, path_, FinalSymlink::kFollow);
  if (!directory) {
    return make_error(directory.error().code, "subdirectory={}: {}", quote_bytes(path_),
                      directory.error().message);
  }
  if (!S_ISDIR(directory->inode->mode())) {
    return make_error(ENOTDIR, "subdirectory={} is not a directory", quote_bytes(path_));
  }
  InodeId unresolved_inode = 0;
  inode_.compare_exchange_strong(unresolved_inode, directory->inode->id());
  client.run_exclusive([this](Client& locked) { locked.set_mount_root(inode_); });
  return {};
}

}  // namespace seamfs
