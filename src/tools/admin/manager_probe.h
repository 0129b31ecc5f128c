#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/rpc/transport.h"

namespace seamfs {

// Connects to every manager, and returns a warning for each connection that fails within 0.1 s.
// A standby sends nothing, so a manager that is paused or cut off causes no warning. Blocks.
// Sends `request`, if any, to each.
std::vector<std::string> probe_managers(Transport& transport,
                                        const std::vector<std::string>& addresses,
                                        const std::optional<wire::ManagerRequest>& request = {});

// Returns the serial number of each manager's certificate, or 0 if its handshake fails or takes
// longer than `timeout`. Blocks.
std::vector<uint64_t> fetch_manager_serials(Transport& transport,
                                            const std::vector<std::string>& addresses,
                                            Duration timeout);

}  // namespace seamfs
