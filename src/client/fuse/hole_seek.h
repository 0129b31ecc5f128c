#pragma once

#include <sys/types.h>

#include "client/api/blocking_client.h"

namespace seamfs {

// Returns the result of lseek() with `whence` SEEK_DATA or SEEK_HOLE for the thread `caller`.
//
// GNU tar writes a damaged archive unless each data range is a multiple of 512 bytes, as on every
// disk file system. It therefore sees only whole 512-byte blocks as holes, and so does a caller
// that cannot be identified. All others get byte-exact results. See
// journal/decisions/sparse-copies.md.
Result<uint64_t> seek_for_caller(BlockingClient& client, HandleId handle, uint64_t offset,
                                 int whence, pid_t caller);

}  // namespace seamfs
