#pragma once

#include <algorithm>

#include "shared/common/types.h"
#include "shared/protocol/map.pb.h"

// What clients, targets and the manager agree on for the detection of slow targets.
namespace seamfs {

// A shorter delay never demotes a target.
inline constexpr Duration kToleratedDelay = std::chrono::milliseconds(40);
// A target stalls while groups wait this long for it, again and again.
inline constexpr Duration kStallDelay = std::chrono::milliseconds(250);
inline constexpr Duration kPerformanceReportInterval = std::chrono::seconds(1);

// The values come from peers, so they may be out of range.
inline Duration decode_delay(uint64_t microseconds) {
  return std::chrono::microseconds(std::min<uint64_t>(microseconds, UINT32_MAX));
}

// A demoted target leads no groups. Only one that counts as failed also loses its replicas.
inline bool counts_as_failed(const wire::Target& target) {
  return target.is_slow() && target.slowness().is_severe();
}

}  // namespace seamfs
