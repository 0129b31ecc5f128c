#include "shared/common/process.h"

#include <sys/resource.h>

#include <fstream>

namespace seamfs {

std::vector<std::string> read_process_arguments(pid_t process_id) {
  std::ifstream command_line("/proc/" + std::to_string(process_id) + "/cmdline");
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(command_line, argument, '\0');)
    arguments.push_back(argument);
  return arguments;
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace seamfs
