#pragma once

#include <CLI/CLI.hpp>

namespace seamfs {

void add_copy_command(CLI::App& app);
void add_verify_command(CLI::App& app);

}  // namespace seamfs
