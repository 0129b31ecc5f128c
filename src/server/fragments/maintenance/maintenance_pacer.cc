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
// The latencies follow an overload only after a second or so. The limit is the same in both
// directions, or noise would lower the count.
constexpr double kMaxGrowthWithWriters = 1.2;
// For a repair that is below its share, or has too few tasks to fill a queue.
constexpr double kMaxFastGrowth = 1.5;
// Shorter transfers wait in no long queue.
constexpr double kShortTransferSeconds = 0.020;
constexpr double kShortTransferSecondsWithWriters = 0.012;
// With longer ones, a repair keeps this many tasks in queues, as TCP Vegas does with packets.
constexpr double kQueuedTasksPerMember = 2.5;
// A set that overestimates the unqueued time would otherwise displace those that overlap it.
constexpr double kMaxTasksWithLongTransfers = 16;
// Writers keep their rate while their flushes leave them idle time. Other writers lose as much as
// their latency rises.
constexpr double kMaxWriterUtilization = 0.85;
constexpr double kMaxSlowdownWithoutIdleTime = 1.12;
constexpr double kUnqueuedSampleWeight = 0.5;
constexpr double kUnqueuedTasksPerMember = 4;
constexpr double kMaxTasksPerMember = 32;
constexpr uint32_t kMinTransferCount = 4;  // One after the other, in each task.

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

void WriterUtilizationMonitor::record_report(float utilization) {
  ++report_count_;
  sum_ += utilization >= 0 && utilization <= 1 ? utilization : 1;
}

void WriterUtilizationMonitor::finish_interval() {
  mean_.reset();
  if (report_count_ == 0) return;
  mean_ = std::exchange(sum_, 0) / static_cast<double>(std::exchange(report_count_, 0));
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
    interval_.log_slowdown_sum += std::log(result.writer_slowdown());
    ++interval_.slowdown_count;
  }
  if (result.has_writer_utilization()) {
    interval_.utilization_sum += result.writer_utilization();
    ++interval_.utilization_count;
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
  interval_.transfer_seconds_sum += duration / 1.0s / std::max(transfer_count, kMinTransferCount);
  if (now >= interval_.start_time + kUpdateInterval) update_task_count(member_count, now);
}

double MaintenancePacer::compute_growth(const Interval& interval) const {
  const double seconds = interval.get_transfer_seconds();
  const double queueing_growth =
      unqueued_seconds_ > 0
          ? std::min(unqueued_seconds_ / seconds + kQueuedTasksPerMember / tasks_per_member_,
                     kMaxTasksWithLongTransfers / tasks_per_member_)
          : 0;
  if (interval.slowdown_count == 0) {
    return std::max(
        std::clamp(std::max(kShortTransferSeconds / seconds, queueing_growth), 0.75, 2.0),
        kUnqueuedTasksPerMember / tasks_per_member_);
  }
  // One stalled member would dominate the arithmetic mean.
  const double slowdown = std::exp(interval.log_slowdown_sum / interval.slowdown_count);
  double writer_growth = kMaxSlowdownWithoutIdleTime / slowdown;
  if (interval.utilization_count > 0 && SEAMFS_RULE("repair.writer_utilization")) {
    const double utilization = interval.utilization_sum / interval.utilization_count + 1e-6;
    writer_growth = std::max(writer_growth, kMaxWriterUtilization / utilization);
  }
  const double growth = std::max({kShortTransferSecondsWithWriters / seconds,
                                  std::min(queueing_growth, writer_growth),
                                  kUnqueuedTasksWithWriters / tasks_per_member_});
  const double max_growth = interval.repair_count > 0 && tasks_per_member_ < kQueuedTasksPerMember
                                ? kMaxFastGrowth
                                : kMaxGrowthWithWriters;
  return std::min(std::clamp(growth, 1 / kMaxGrowthWithWriters, max_growth),
                  kMaxSlowdown / slowdown);
}

void MaintenancePacer::update_task_count(double member_count, TimePoint now) {
  const Interval interval = std::exchange(interval_, {.start_time = now});

  // The deletions of duplicates are much shorter.
  if (2 * interval.repair_count <= interval.task_count) {
    if (!interval.has_reached_limit && interval.repair_count == 0) unqueued_seconds_ = 0;
  } else if (unqueued_seconds_ == 0) {
    unqueued_seconds_ = interval.get_transfer_seconds();
  } else if (tasks_per_member_ < kQueuedTasksPerMember) {
    unqueued_seconds_ =
        std::lerp(unqueued_seconds_, interval.get_transfer_seconds(), kUnqueuedSampleWeight);
  }
  // A repair keeps its count while it waits for a listing or for its next pass.
  const double unused_count = interval.repair_count > 0
                                  ? tasks_per_member_
                                  : std::max(tasks_per_member_ / 2, kUnqueuedTasksWithWriters);
  double count =
      interval.has_reached_limit ? tasks_per_member_ * compute_growth(interval) : unused_count;
  if (interval.has_reached_limit && interval.repair_count > 0) {
    const double guaranteed_bytes = interval.guaranteed_rate_sum / interval.repair_count *
                                    member_count * ((now - interval.start_time) / 1.0s);
    count = std::max(count, tasks_per_member_ *
                                std::min(guaranteed_bytes / interval.repair_bytes, kMaxFastGrowth));
  }
  tasks_per_member_ = std::clamp(count, kMinTasksPerMember, kMaxTasksPerMember);
}

size_t MaintenancePacer::get_max_task_count(double member_count) const {
  return std::lround(std::max(tasks_per_member_ * member_count, 1.0));
}

}  // namespace seamfs::fragments
