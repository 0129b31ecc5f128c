#pragma once

#include <deque>
#include <map>
#include <optional>

#include "shared/common/types.h"
#include "shared/protocol/performance.pb.h"

namespace seamfs {

// What is known of one target now. Rates are in bytes per second.
struct TargetPerformance {
  // The longest of the delays of its commits, heartbeats, fragments and disk.
  Duration delay{};
  Duration disk_delay{};
  Duration peak_disk_delay{};  // In about the last second.
  Duration fragment_read_delay{};
  Duration heartbeat_delay{};
  Duration pause{};
  // The longest time for which a group has waited for it, and when that was reported.
  Duration group_delay{};
  TimePoint group_delay_time;
  double write_rate = 0;
  double average_write_rate = 0;  // Over seconds.
  double disk_speed = 0;          // The write rate while the disk is busy. 0 if unknown.
};

// Combines the targets' performance reports about themselves and each other.
class DelayTable {
 public:
  void add_report(TargetId sender, const wire::PerformanceReport& report, TimePoint now);
  // Ignores the delays of `target` that began before `now`, which belong to an outage.
  void discard_delays(TargetId target, TimePoint now);
  // Has an entry for each target that has reported.
  [[nodiscard]] std::map<TargetId, TargetPerformance> summarize_targets(TimePoint now) const;

 private:
  struct Sample {
    Duration delay{};
    TimePoint time = TimePoint::min();
    auto operator<=>(const Sample&) const = default;
  };
  struct Target {
    TimePoint outage_end = TimePoint::min();
    Sample disk;
    Sample peak_disk;
    Sample put;
    Sample get;
    uint64_t put_sample_count = 0;  // In its last report.
    std::deque<Sample> late_puts;   // The recent ones that other targets have forwarded.
    Sample pause;
    // By observer.
    std::map<TargetId, Sample> heartbeats;
    std::map<TargetId, Sample> commits;
    double write_rate = 0;
    double average_write_rate = 0;
    double disk_speed = 0;
  };

  static void update_rates(Target& target, const wire::PerformanceReport& report);
  static Duration get_put_delay(const Target& target, TimePoint now);
  static TargetPerformance summarize_target(TargetId id, const Target& target, TimePoint now);
  [[nodiscard]] bool has_two_slow_peers(const wire::PerformanceReport& report, TargetId sender,
                                        Duration delay, TimePoint now) const;

  std::map<TargetId, Target> targets_;
};

}  // namespace seamfs
