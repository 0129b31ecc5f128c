#include "manager/service/servers/target_health.h"

#include <algorithm>
#include <ranges>

#include "manager/service/servers/failure_detector.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/membership.h"

namespace seamfs {
namespace {

constexpr Duration kInitialHoldDown = std::chrono::milliseconds(500);
constexpr int kMaxFlapCount = 5;

}  // namespace

void TargetHealth::record_restart(bool was_up, TimePoint now) {
  if (was_up) outage_start_ = now;
  flap_count_ = 0;
  recovery_time_.reset();
  hold_down_end_ = now;
  report_times_.clear();
}

void TargetHealth::record_up(bool is_recovery, TimePoint now) {
  if (is_recovery) recovery_time_ = now;
  report_times_.clear();
}

void TargetHealth::record_down(bool is_in_contact, TimePoint now) {
  if (has_recovered_within(kFlapWindow, now)) {
    SEAMFS_COVER("manager.flapping_server");
    flap_count_ = std::min(flap_count_ + 1, kMaxFlapCount);
  } else {
    flap_count_ = 0;
    outage_start_ = now;
  }
  hold_down_end_ = is_in_contact ? now + kInitialHoldDown * (1 << flap_count_) : now;
}

void TargetHealth::erase_old_reports(TimePoint now) {
  std::erase_if(report_times_,
                [now](const auto& entry) { return now - entry.second > kFailureReportLifetime; });
}

bool TargetHealth::is_held_down(TargetId self, TimePoint now) const {
  return now < hold_down_end_ || count_servers(std::views::keys(report_times_)) >= 2 ||
         has_report_by(self);
}

}  // namespace seamfs
