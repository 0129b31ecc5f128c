#pragma once

#include "shared/common/target_space.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

// Adds the statistics of a target to those of its server. Only the counters of a target that does
// not run are added, so that the server's counters never decrease.
void add_target_statistics(const wire::TargetStatistics& target, bool is_running,
                           wire::TargetStatistics& total);

inline TargetSpace decode_space(const wire::TargetStatistics& statistics) {
  return {statistics.capacity_bytes(), statistics.stored_bytes(), statistics.available_bytes()};
}

}  // namespace seamfs
