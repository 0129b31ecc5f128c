#pragma once

#include <algorithm>

#include "shared/common/types.h"
#include "shared/protocol/map.pb.h"

// What clients, targets and the manager agree on for the detection of slow targets.
namespace seamfs {

// A shorter delay never demotes a target.
inline constexpr Duration kToleratedDelay = std::chrono::milliseconds(40);
inline constexpr Duration kPerformanceReportInterval = std::chrono::seconds(1);

// The values come from peers, so they may be out of range.
inline Duration decode_delay(uint64_t microseconds) {
  return std::chrono::microseconds(std::min<uint64_t>(microseconds, UINT32_MAX));
}

// In ascending order of harm.
enum class DemotionLevel : uint8_t {
  kNone,
  kProbation,  // Gets fragments again, but no groups yet.
  kMild,       // Stays in its in-sync sets until its replacements are complete.
  kSevere,
};

inline DemotionLevel get_demotion_level(const wire::Target& target) {
  if (!target.is_slow()) {
    return target.has_slowness() ? DemotionLevel::kProbation : DemotionLevel::kNone;
  }
  return target.slowness().is_severe() ? DemotionLevel::kSevere : DemotionLevel::kMild;
}

}  // namespace seamfs
