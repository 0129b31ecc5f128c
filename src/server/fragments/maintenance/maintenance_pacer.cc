#include "server/fragments/maintenance/maintenance_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRecentTime = 300ms;
constexpr Duration kUsualTime = 3s;
// The usual latency also follows a load that changes during a long repair.
constexpr Duration kUsualTimeDuringMaintenance = 300s;
constexpr Duration kIdleTimeout = 1s;
constexpr double kToleranceMicroseconds = 3000;  // Added to both latencies.

constexpr Duration kUpdateInterval = 250ms;
constexpr double kMaxSlowdown = 1.6;
constexpr double kMinTasksPerMember = 1;
// The latencies follow an overload only after a second or so.
constexpr double kMaxGrowthWithWriters = 1.06;
// Longer tasks wait in queues, unless there are so few that they are merely slow.
constexpr Duration kMaxTaskDuration = 60ms;
constexpr double kUnqueuedTasksPerMember = 4;
constexpr double kUnqueuedTasksWithWriters = 1.5;
constexpr double kMaxTasksPerMember = 20;

}  // namespace

void WriterLatencyMonitor::record_counters(uint64_t flush_count, uint64_t flush_microseconds,
                                           TimePoint now) {
  if (flush_count == flush_count_) return;
  const double latency =
      static_cast<double>(flush_microseconds -
                          std::exchange(flush_microseconds_, flush_microseconds)) /
      static_cast<double>(flush_count - flush_count_);
  if (std::exchange(flush_count_, flush_count) == 0) {
    recent_microseconds_ = usual_microseconds_ = latency;
  }
  const std::chrono::duration<double> elapsed = now - std::exchange(sample_time_, now);
  const auto update_mean = [&](double& mean, Duration time_constant) {
    mean = std::lerp(latency, mean, std::exp(-elapsed / time_constant));
  };
  update_mean(recent_microseconds_, kRecentTime);
  update_mean(usual_microseconds_,
              now < maintenance_end_time_ ? kUsualTimeDuringMaintenance : kUsualTime);
}

void WriterLatencyMonitor::record_maintenance(TimePoint now) {
  maintenance_end_time_ = now + kIdleTimeout;
}

float WriterLatencyMonitor::get_slowdown(TimePoint now) const {
  if (flush_count_ == 0 || now > sample_time_ + kIdleTimeout) return 0;
  return static_cast<float>((recent_microseconds_ + kToleranceMicroseconds) /
                            (usual_microseconds_ + kToleranceMicroseconds));
}

void MaintenancePacer::record_task(float slowdown, Duration duration, TimePoint now) {
  if (slowdown > 0) {
    slowdown_sum_ += slowdown;
    ++slowdown_count_;
  }
  duration_sum_ += duration;
  ++task_count_;
  if (now < next_update_time_) return;
  double count = tasks_per_member_ / 2;
  if (has_reached_limit_) {
    const std::chrono::duration<double> mean_duration = duration_sum_ / task_count_ + 1us;
    count = std::max(tasks_per_member_ * std::clamp(kMaxTaskDuration / mean_duration, 0.75, 2.0),
                     slowdown_count_ > 0 ? kUnqueuedTasksWithWriters : kUnqueuedTasksPerMember);
  }
  if (slowdown_count_ > 0) {
    const double factor = kMaxSlowdown * slowdown_count_ / slowdown_sum_;
    count = std::min(count, tasks_per_member_ * std::min(factor, kMaxGrowthWithWriters));
  }
  *this = {};
  tasks_per_member_ = std::clamp(count, kMinTasksPerMember, kMaxTasksPerMember);
  next_update_time_ = now + kUpdateInterval;
}

size_t MaintenancePacer::get_max_task_count(size_t member_count) const {
  return std::lround(tasks_per_member_ * static_cast<double>(member_count));
}

}  // namespace seamfs::fragments
