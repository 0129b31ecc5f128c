#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/rpc/transport.h"

namespace seamfs {

// Connects to every manager, and returns a warning for each connection that fails within 0.1 s.
// With `handshake_timeout`, also for each handshake that does not complete within it, as that of
// a manager that is paused or cut off. Blocks. Sends `request`, if any, to each.
std::vector<std::string> probe_managers(Transport& transport,
                                        const std::vector<std::string>& addresses,
                                        std::optional<Duration> handshake_timeout,
                                        const std::optional<wire::ManagerRequest>& request = {});

// Returns the serial number of each manager's certificate, or 0 if its handshake fails or takes
// longer than `timeout`. Blocks.
std::vector<uint64_t> fetch_manager_serials(Transport& transport,
                                            const std::vector<std::string>& addresses,
                                            Duration timeout);

}  // namespace seamfs
