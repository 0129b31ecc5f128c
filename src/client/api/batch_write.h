#pragma once

#include "client/api/blocking_client.h"
#include "seamfs/seamfs.h"

namespace seamfs {

// Runs the writes concurrently, in rounds of bounded size, and sets each `result`. Overlapping
// requests take effect in their order. Returns the error of a failed request.
Status write_batch(BlockingClient& client, HandleId handle,
                   std::span<seamfs_write_request> requests);

}  // namespace seamfs
