#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "shared/common/result.h"

namespace seamfs {

struct DaemonCommand {
  std::vector<std::string> arguments;  // The first is the program, which is searched in PATH.
  std::filesystem::path log_file;      // Standard output and standard error are appended to it.
  mode_t log_file_mode = 0600;
  std::filesystem::path working_directory;  // Inherited if empty.
  std::string excluded_variable_prefix;     // Such environment variables are not inherited.
};

// Starts a child process in a new session, with no blocked signal and no inherited descriptor.
// Needs glibc 2.34, so the portable client cannot call it.
Result<pid_t> spawn_daemon(DaemonCommand command);

}  // namespace seamfs
