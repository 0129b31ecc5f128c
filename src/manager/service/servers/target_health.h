#pragma once

#include <map>
#include <optional>

#include "shared/common/types.h"

namespace seamfs {

// One target's recent failures and recoveries. It has no clock and no I/O. All times are the
// manager's active times, whose default is the start of its term.
class TargetHealth {
 public:
  // A new process of its server has registered.
  void record_restart(bool was_up, TimePoint now);
  // The target is marked up. `is_recovery`: it was marked down in the same process.
  void record_up(bool is_recovery, TimePoint now);
  // The target is marked down. One that is still in contact is held down, twice as long for each
  // failure in a series. The others prove their recovery by their next heartbeat.
  void record_down(bool is_in_contact, TimePoint now);
  // `reporter` suspects the target, which is down.
  void add_report(TargetId reporter, TimePoint now) { report_times_[reporter] = now; }
  void erase_old_reports(TimePoint now);

  // True if `self`, which is this target, must stay down although its server runs it.
  [[nodiscard]] bool is_held_down(TargetId self, TimePoint now) const;
  [[nodiscard]] bool has_report_by(TargetId reporter) const {
    return report_times_.contains(reporter);
  }
  // True if this incarnation was marked up again less than `period` ago.
  [[nodiscard]] bool has_recovered_within(Duration period, TimePoint now) const {
    return recovery_time_ && now - *recovery_time_ < period;
  }
  // True if its last failure came within kFlapWindow of a recovery.
  [[nodiscard]] bool has_flapped() const { return flap_count_ != 0; }
  // Of the series of failures.
  [[nodiscard]] TimePoint get_outage_start() const { return outage_start_; }
  [[nodiscard]] TimePoint get_hold_down_end() const { return hold_down_end_; }
  // Returns when any incarnation was last marked up.

  static constexpr Duration kFlapWindow = std::chrono::seconds(30);

 private:
  std::optional<TimePoint> recovery_time_;
  TimePoint outage_start_;
  TimePoint hold_down_end_;
  int flap_count_ = 0;
  std::map<TargetId, TimePoint> report_times_;  // By reporter, while the target is down.
};

}  // namespace seamfs
