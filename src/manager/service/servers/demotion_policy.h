#pragma once

#include <functional>
#include <map>
#include <optional>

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
  // These two are called periodically.
  void demote_slow_targets(TimePoint now);
  void restore_due_targets(TimePoint now);
  // Names the slowest few of the targets that lag and are not demoted.
  void fill_status(wire::ClusterStatus& status) const;

 private:
  struct History {
    TimePoint last_slow_time;  // The default is the start of the manager's term.
    TimePoint return_time = TimePoint::min();
    std::optional<wire::Slowness::Resource> resource;  // Of the last demotion with a cause.
    // Of the last period in which it was far behind again and again.
    TimePoint lag_start_time = TimePoint::min();
    TimePoint lag_end_time = TimePoint::min();
    int repetition_count = 0;
    // Set while a stall of this process is the only evidence for the cause of its demotion.
    std::optional<uint64_t> stalled_incarnation;
  };

  [[nodiscard]] bool may_demote(const wire::Target& target,
                                const SlownessDetector::Verdict& verdict, TimePoint now) const;
  // Returns true if the measured delays may result from a repair of stripes.
  bool track_repair(TimePoint now);
  [[nodiscard]] bool needs_replacement(TargetId id, const SlownessDetector::Verdict& verdict,
                                       TimePoint now);
  void demote_target(TargetId id, const SlownessDetector::Verdict& verdict, TimePoint now);

  const ClusterMap& map_;
  const FailureDetector& failure_detector_;
  wire::ManagerStatistics& statistics_;
  const std::function<void(const wire::Target&)> save_target_;
  DelayTable delays_;
  SlownessDetector detector_;
  std::map<TargetId, History> histories_;
  TimePoint last_demotion_time_ = TimePoint::min();
  std::optional<TimePoint> repair_start_time_;
  TimePoint repair_effect_end_time_ = TimePoint::min();
};

}  // namespace seamfs
