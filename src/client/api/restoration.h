#pragma once

#include "client/api/blocking_client.h"

namespace seamfs {

// Moves the trash entry `id` to `path`, which must not exist. Creates each missing directory with
// the owner and mode of the one that was as many levels above the deleted file.
Status restore_file(BlockingClient& client, uint64_t id, const std::string& path);

}  // namespace seamfs
