#include "server/replication/commit/member_delays.h"

#include <algorithm>
#include <utility>

namespace seamfs::replication {

using namespace std::chrono_literals;

void MemberDelays::add_heartbeat_delay(TargetId target, Duration delay) {
  std::optional<Duration>& maximum = delays_[target].max_heartbeat;
  maximum = std::max(maximum.value_or(0s), delay);
}

void MemberDelays::add_commit_delay(TargetId target, Duration delay) {
  Delays& delays = delays_[target];
  delays.commit_sum += delay;
  ++delays.commit_count;
}

void MemberDelays::add_pending_commit_delay(TargetId target, Duration delay) {
  std::optional<Duration>& maximum = delays_[target].max_pending_commit;
  maximum = std::max(maximum.value_or(0s), delay);
}

void MemberDelays::take_delays(wire::PerformanceReport& report) {
  for (const auto& [target, delays] : std::exchange(delays_, {})) {
    wire::PerformanceReport::MemberDelay& member = *report.add_members();
    member.set_target(target);
    if (delays.max_heartbeat) member.set_heartbeat_delay_us(*delays.max_heartbeat / 1us);
    if (delays.commit_count == 0 && !delays.max_pending_commit) continue;
    const Duration mean = delays.commit_sum / std::max<int64_t>(delays.commit_count, 1);
    member.set_commit_delay_us(std::max(mean, delays.max_pending_commit.value_or(0s)) / 1us);
  }
}

}  // namespace seamfs::replication
