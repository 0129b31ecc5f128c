#pragma once

#include "tools/command/command.h"

namespace seamfs {

// Adds `server` and `manager`, which run in the foreground until SIGINT or SIGTERM.
void add_daemon_commands(CLI::App& app);

}  // namespace seamfs
