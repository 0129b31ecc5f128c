#include "manager/service/sessions/session_isolation.h"

#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// Longer than a new primary needs to find a session overdue.
constexpr Duration kOverdueReportLifetime = 20s;
constexpr Duration kMaxOverdueReportInterval = 1500ms;
// A client that was cut off from everything may reach the manager before it reaches the servers.
constexpr Duration kMinOverdueDuration = 3s;
// Shorter than a client needs to detect an isolation, so that two isolations are not added up.
constexpr Duration kIsolationReportLifetime = 4s;

}  // namespace

void SessionIsolation::record_client_report(bool is_isolated, TimePoint now) {
  const Duration interval = now - std::exchange(report_time_, now);
  const bool is_continued = is_isolated && is_isolated_ && interval <= kIsolationReportLifetime;
  isolation_duration_ = is_continued ? isolation_duration_ + interval : Duration::zero();
  is_isolated_ = is_isolated;
}

void SessionIsolation::record_overdue_report(TargetId target, TimePoint now) {
  const Duration interval = now - std::exchange(overdue_time_, now);
  if (interval <= kMaxOverdueReportInterval) overdue_duration_ += interval;
  if (interval > kOverdueReportLifetime) overdue_duration_ = {};
  waiting_targets_.insert(target);
}

bool SessionIsolation::is_unresponsive(TimePoint now) const {
  return overdue_duration_ >= kMinOverdueDuration &&
         now - overdue_time_ <= kMaxOverdueReportInterval &&
         (is_isolated_ || !SEAMFS_RULE("L14.witness"));
}

Duration SessionIsolation::get_duration(TimePoint now) const {
  return now - report_time_ > kIsolationReportLifetime ? Duration::zero() : isolation_duration_;
}

}  // namespace seamfs
