#pragma once

#include <map>
#include <optional>

#include "shared/common/types.h"
#include "shared/protocol/performance.pb.h"

namespace seamfs::replication {

// Collects the delays of the members of this target's groups for its next performance report.
class MemberDelays {
 public:
  void add_heartbeat_delay(TargetId target, Duration delay);
  void add_commit_delay(TargetId target, Duration delay);
  // A commit still waits for `target`.
  void add_pending_commit_delay(TargetId target, Duration delay);
  // Moves the delays into `report`.
  void take_delays(wire::PerformanceReport& report);

 private:
  struct Delays {
    std::optional<Duration> max_heartbeat;
    std::optional<Duration> max_pending_commit;
    Duration commit_sum{};
    int64_t commit_count = 0;
  };

  std::map<TargetId, Delays> delays_;
};

}  // namespace seamfs::replication
