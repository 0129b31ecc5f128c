#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "shared/common/file_descriptor.h"
#include "shared/common/result.h"

namespace seamfs {

// True if this process is root, and the kernel sends SYNCFS to mounts of the type fuseblk.
bool can_block_mount_receive_syncfs();

// Mounts with the type fuseblk, on a new loop device that ends with the mount and is never read or
// written. /proc/mounts shows the fsname in `options`, which are those of libfuse. Returns the
// descriptor of /dev/fuse. A failure leaves nothing mounted.
Result<FileDescriptor> create_block_mount(const std::filesystem::path& mount_point,
                                          const std::vector<std::string>& options);

}  // namespace seamfs
