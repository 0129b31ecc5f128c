#pragma once

#include "client/api/blocking_client.h"

namespace seamfs {

// Byte-exact SEEK_DATA and SEEK_HOLE, which see other nodes' unsaved writes. Both fail with ENXIO
// at the end of the file. find_hole() takes time in proportion to the extents that it passes.
Result<uint64_t> find_data(BlockingClient& client, HandleId handle, uint64_t offset);
Result<uint64_t> find_hole(BlockingClient& client, HandleId handle, uint64_t offset);

// Returns whether any node has written at or beyond `offset`, and saves the first such write.
// Unlike find_data(), it succeeds in a file with an accepted loss.
Result<bool> has_data(BlockingClient& client, HandleId handle, uint64_t offset);

}  // namespace seamfs
