#pragma once

#include <functional>
#include <map>

#include "manager/service/servers/failure_detector.h"
#include "manager/service/servers/slowness_detector.h"
#include "shared/cluster/cluster_map.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

// Demotes the targets that are slow, within limits, and restores them.
class DemotionPolicy {
 public:
  // `save_target` puts a changed target into `map` before it returns.
  DemotionPolicy(const ClusterMap& map, const FailureDetector& failure_detector,
                 wire::ManagerStatistics& statistics,
                 std::function<void(const wire::Target&)> save_target)
      : map_(map),
        failure_detector_(failure_detector),
        statistics_(statistics),
        save_target_(std::move(save_target)) {}

  void handle_report(TargetId sender, const wire::PerformanceReport& report, TimePoint now) {
    delays_.add_report(sender, report, now);
  }
  // Called periodically.
  void update_targets(TimePoint now);
  // Names the targets that are slower than the others and not demoted.
  void fill_status(wire::ClusterStatus& status) const;

 private:
  struct History {
    TimePoint last_slow_time;  // The default is the start of the manager's term.
    std::optional<TimePoint> probation_start;
    wire::Slowness::Resource resource = wire::Slowness::DISK;  // Of the last demotion.
    int repetition_count = 0;
  };

  void demote_target(TargetId id, const wire::Slowness& slowness, TimePoint now);
  void restore_if_due(const wire::Target& target, TimePoint now);

  const ClusterMap& map_;
  const FailureDetector& failure_detector_;
  wire::ManagerStatistics& statistics_;
  const std::function<void(const wire::Target&)> save_target_;
  DelayTable delays_;
  SlownessDetector detector_;
  std::map<TargetId, History> histories_;
};

}  // namespace seamfs
