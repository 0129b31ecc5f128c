#pragma once

#include <string_view>

#include "client/api/path_resolver.h"

namespace seamfs {

// Returns R_OK, W_OK or both for the `flags` of open().
int get_required_access(int flags);

// As open(2) for a regular file, with the process's credentials and umask. The caller implements
// the access mode, O_APPEND and O_SYNC.
Result<HandleId> open_path(BlockingClient& client, std::string_view path, int flags, mode_t mode,
                           int max_symlink_count = kMaxSymlinkCount);

// Opens an existing inode, and empties it if `flags` has O_TRUNC.
Result<HandleId> open_inode(BlockingClient& client, InodeId inode, int flags);

// Clears the set-user-ID and set-group-ID bits, for an open with `flags` by a user other than root.
Status clear_set_id_bits(BlockingClient& client, const wire::Inode& inode, int flags);
// Fails with EPERM if `flags` would change a sealed file. The servers would refuse its writes.
Status check_seal(const wire::Inode& inode, int flags);

}  // namespace seamfs
