#pragma once

#include <ctime>

#include "shared/common/types.h"

namespace seamfs {

// The clock of the runtime and so of all leases. Unlike std::chrono::steady_clock, it advances
// while the machine is suspended.
inline TimePoint get_boot_time() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return TimePoint(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

}  // namespace seamfs
