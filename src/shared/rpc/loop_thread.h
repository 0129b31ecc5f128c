#pragma once

#include <string>
#include <thread>

#include "shared/common/result.h"

namespace seamfs::rpc {

// Runs `body` on a new thread that blocks all signals.
std::thread start_loop_thread(const std::string& thread_name, Task body);

}  // namespace seamfs::rpc
