#pragma once

#include "tools/command/command.h"

namespace seamfs {

void add_mount_command(CLI::App& app);

}  // namespace seamfs
