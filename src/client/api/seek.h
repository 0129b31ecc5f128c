#pragma once

#include "client/api/blocking_client.h"

namespace seamfs {

// Byte-exact SEEK_DATA and SEEK_HOLE, which see other nodes' unsaved writes. Both fail with ENXIO
// at the end of the file. find_hole() takes time in proportion to the extents that it passes.
Result<uint64_t> find_data(BlockingClient& client, HandleId handle, uint64_t offset);
Result<uint64_t> find_hole(BlockingClient& client, HandleId handle, uint64_t offset);

}  // namespace seamfs
