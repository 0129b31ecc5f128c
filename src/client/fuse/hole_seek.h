#pragma once

#include "client/api/blocking_client.h"

namespace seamfs {

// Returns the result of lseek() with `whence` SEEK_DATA or SEEK_HOLE. Only whole 512-byte blocks
// are holes, as on every disk file system, because GNU tar otherwise writes a damaged archive.
Result<uint64_t> seek_block(BlockingClient& client, HandleId handle, uint64_t offset, int whence);

}  // namespace seamfs
