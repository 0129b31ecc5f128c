#pragma once

#include <CLI/CLI.hpp>

#include "shared/common/result.h"

namespace seamfs {

// Makes `run` the action of `command`. Its value is the exit status. Its error is printed as one
// line, with exit status 1.
void set_action(CLI::App& command, std::function<Result<int>()> run);

}  // namespace seamfs
