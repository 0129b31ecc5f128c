#pragma once

#include "shared/common/types.h"

// What targets and the manager agree on for the detection of slow targets.
namespace seamfs {

// A shorter delay of a disk, link or CPU never makes a target slow.
inline constexpr Duration kToleratedDelay = std::chrono::milliseconds(10);
inline constexpr Duration kPerformanceReportInterval = std::chrono::milliseconds(500);
// Applies while a delay exceeds kToleratedDelay.
inline constexpr Duration kUrgentPerformanceReportInterval = std::chrono::milliseconds(160);
// A link that schedules its flows fairly would let an empty probe pass its queues.
inline constexpr uint64_t kLinkProbeBytes = 32 * kKiB;

}  // namespace seamfs
