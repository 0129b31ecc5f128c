#pragma once

#include "client/api/blocking_client.h"

namespace seamfs {

// As fallocate(), except that nothing is reserved, because the store is a log. Fails with ENOSPC if
// the range's holes cannot fit into the capacity that is free now.
Status allocate_range(BlockingClient& client, HandleId handle, uint64_t offset, uint64_t length,
                      bool keeps_size);

}  // namespace seamfs
