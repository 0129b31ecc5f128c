#pragma once

#include "tools/command/command.h"

namespace seamfs {

// Adds `init` and `local`.
void add_deployment_commands(CLI::App& app);

}  // namespace seamfs
