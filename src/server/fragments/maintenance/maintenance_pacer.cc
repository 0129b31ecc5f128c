#include "server/fragments/maintenance/maintenance_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "shared/common/test_hooks.h"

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
constexpr double kMaxGrowthBelowShare = 1.5;
// Longer transfers wait in queues, unless there are so few that they are merely slow.
constexpr Duration kMaxTransferTime = 20ms;
constexpr Duration kMaxTransferTimeWithWriters = 12ms;
constexpr uint32_t kMinTransferCount = 4;  // One after the other, in each task.
constexpr double kUnqueuedTasksPerMember = 4;
constexpr double kUnqueuedTasksWithWriters = 1.5;
constexpr double kMaxTasksPerMember = 32;

// Returns the bytes that the repair of `stripe` may transfer for each byte that writers store.
double get_guaranteed_share(const ListedStripe& stripe) {
  const uint32_t missing_count = count_missing_fragments(stripe);
  if (missing_count <= 1 || !SEAMFS_RULE("repair.rising_share")) return 1.0 / 8;
  return missing_count < stripe.parity_count ? 1.0 / 2 : 2;
}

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

void ByteRateMonitor::record_counter(uint64_t byte_count, TimePoint now) {
  if (now == sample_time_) return;
  const std::chrono::duration<double> elapsed = now - std::exchange(sample_time_, now);
  const auto added_bytes = static_cast<double>(byte_count - std::exchange(byte_count_, byte_count));
  bytes_per_second_ =
      std::lerp(added_bytes / elapsed.count(), bytes_per_second_, std::exp(-elapsed / kRecentTime));
}

void MaintenancePacer::record_task(const StripeState& task, const wire::MaintenanceResult& result,
                                   Duration duration, double member_count, TimePoint now) {
  if (interval_.task_count++ == 0) {
    interval_.start_time = std::max(interval_.start_time, now - duration);
  }
  if (result.writer_slowdown() > 0) {
    interval_.slowdown_sum += result.writer_slowdown();
    ++interval_.slowdown_count;
  }
  uint32_t transfer_count = 1;
  if (task.goal == wire::MaintenanceTask::REPAIR && result.written_bytes() > 0) {
    const bool is_decoded = result.live_bytes() == 0 && count_missing_fragments(task.stripe) > 0;
    if (is_decoded) transfer_count = task.stripe.data_count;
    ++interval_.repair_count;
    interval_.repair_bytes += static_cast<double>(result.written_bytes() * transfer_count);
    interval_.guaranteed_rate_sum +=
        get_guaranteed_share(task.stripe) * result.put_bytes_per_second();
  }
  interval_.transfer_time_sum += duration / std::max(transfer_count, kMinTransferCount);
  if (now >= interval_.start_time + kUpdateInterval) update_task_count(member_count, now);
}

void MaintenancePacer::update_task_count(double member_count, TimePoint now) {
  const Interval interval = std::exchange(interval_, {.start_time = now});
  double count = tasks_per_member_ / 2;
  if (interval.has_reached_limit) {
    const std::chrono::duration<double> mean_time =
        interval.transfer_time_sum / interval.task_count + 1us;
    const Duration max_time =
        interval.slowdown_count > 0 ? kMaxTransferTimeWithWriters : kMaxTransferTime;
    count =
        std::max(tasks_per_member_ * std::clamp(max_time / mean_time, 0.75, 2.0),
                 interval.slowdown_count > 0 ? kUnqueuedTasksWithWriters : kUnqueuedTasksPerMember);
  }
  if (interval.slowdown_count > 0) {
    const double factor = kMaxSlowdown * interval.slowdown_count / interval.slowdown_sum;
    count = std::min(count, tasks_per_member_ * std::min(factor, kMaxGrowthWithWriters));
  }
  if (interval.has_reached_limit && interval.repair_count > 0) {
    const double guaranteed_bytes = interval.guaranteed_rate_sum / interval.repair_count *
                                    member_count * ((now - interval.start_time) / 1.0s);
    count = std::max(count, tasks_per_member_ * std::min(guaranteed_bytes / interval.repair_bytes,
                                                         kMaxGrowthBelowShare));
  }
  tasks_per_member_ = std::clamp(count, kMinTasksPerMember, kMaxTasksPerMember);
}

size_t MaintenancePacer::get_max_task_count(double member_count) const {
  return std::lround(std::max(tasks_per_member_ * member_count, 1.0));
}

}  // namespace seamfs::fragments
