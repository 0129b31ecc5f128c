#pragma once

#include <functional>

#include "shared/common/result.h"

namespace seamfs {

using Service = std::function<Status(const std::function<void()>& on_ready)>;

// Runs `service` in a detached child process that logs to syslog. Returns when the service has
// called `on_ready`, or with the error that ended it before. The caller must have no other thread.
Status run_in_background(const Service& service);

}  // namespace seamfs
