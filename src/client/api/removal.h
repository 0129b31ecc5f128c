#pragma once

#include <absl/functional/function_ref.h>

#include "client/api/blocking_client.h"

namespace seamfs {

// The opening process of a handle that only keeps its file from being deleted, and never writes.
inline constexpr uint32_t kPinningProcessId = UINT32_MAX;

// Passes the removal `request` of `process_id` to `send_request`, with what only a client can tell
// the manager: the open files of the process and, after an EPERM, that the file is empty. All
// processes outside the PID namespace of a mount have the ID 0.
Status remove_entry(BlockingClient& client, uint32_t process_id, wire::NamespaceRequest request,
                    absl::FunctionRef<Status(const wire::NamespaceRequest&)> send_request);

}  // namespace seamfs
