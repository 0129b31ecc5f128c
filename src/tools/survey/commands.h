#pragma once

#include "tools/command/command.h"

namespace seamfs {

// `survey create` and `survey watch`.
void add_survey_commands(CLI::App& app);

}  // namespace seamfs
