#pragma once

#include <sys/types.h>

#include "client/filesystem/client.h"
#include "shared/common/result.h"
#include "shared/protocol/namespace.pb.h"

// POSIX permission checks for the C API, with the process's effective user and groups. On a mount
// the kernel makes them.

namespace seamfs {

CallingProcess get_own_process();
bool is_root_user();
bool is_group_member(gid_t gid);
mode_t get_umask();

// `access` combines R_OK, W_OK and X_OK. Fails with EACCES.
Status check_access(const wire::Inode& inode, int access);
// Fails with EPERM.
Status check_ownership(const wire::Inode& inode);
// Checks that `entry` may be removed from `directory`, which may be sticky.
Status check_removal(const wire::Inode& directory, const wire::Inode& entry);

}  // namespace seamfs
