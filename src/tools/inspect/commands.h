#pragma once

#include "tools/command/command.h"

namespace seamfs {

void add_holes_command(CLI::App& app);
void add_extents_command(CLI::App& app);
void add_layout_command(CLI::App& app);

}  // namespace seamfs
