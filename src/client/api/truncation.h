#pragma once

#include <absl/functional/function_ref.h>

#include "client/api/blocking_client.h"

namespace seamfs {

// Returns a blocking request for a file's append lock. `type` is F_WRLCK or F_UNLCK.
wire::LockRequest make_append_lock_request(uint64_t owner, int type);

// Runs `truncate_file` under the append lock of the file of `handle`, so that it does not take
// effect between two pieces of a mount's append.
Status truncate_between_appends(BlockingClient& client, HandleId handle,
                                absl::FunctionRef<Status()> truncate_file);
Status truncate_between_appends(BlockingClient& client, HandleId handle, uint64_t size);

}  // namespace seamfs
