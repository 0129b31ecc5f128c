#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

namespace seamfs {

// Returns no arguments for a process that does not exist or is a zombie.
std::vector<std::string> read_process_arguments(pid_t process_id);

// Raises this process's soft limit of open files, usually 1,024, to the hard limit.
void raise_descriptor_limit();

}  // namespace seamfs
