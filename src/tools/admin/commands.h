#pragma once

#include "tools/command/command.h"

namespace seamfs {

// Adds status, top, clients, evict, drain, remove-server and scrub.
void add_admin_commands(CLI::App& app);

}  // namespace seamfs
