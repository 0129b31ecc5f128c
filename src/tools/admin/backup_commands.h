#pragma once

#include "tools/command/command.h"

namespace seamfs {

// Adds `backup` and `recover`.
void add_backup_commands(CLI::App& app);

}  // namespace seamfs
