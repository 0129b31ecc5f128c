#pragma once

#include "server/fragments/maintenance/stripe_plan.h"

namespace seamfs::fragments {

// Compares the latency of the clients' flushes or puts at one target with that without maintenance.
class WriterLatencyMonitor {
 public:
  // The arguments are the target's counters.
  void record_counters(uint64_t flush_count, uint64_t flush_microseconds, TimePoint now);
  // A maintenance task has written bytes.
  void record_maintenance(TimePoint now);
  // Returns the recent latency over the usual one, or 0 if there were no recent flushes.
  [[nodiscard]] float get_slowdown(TimePoint now) const;

 private:
  uint64_t flush_count_ = 0;
  uint64_t flush_microseconds_ = 0;
  double recent_microseconds_ = 0;
  double usual_microseconds_ = 0;
  TimePoint sample_time_;
  TimePoint maintenance_end_time_;
};

// The recent mean of the `flush_utilization` that clients report to one target.
class WriterUtilizationMonitor {
 public:
  void record_report(float utilization);
  // To be called periodically. An interval without reports makes the mean unknown.
  void finish_interval();
  [[nodiscard]] std::optional<float> get_mean() const { return mean_; }

 private:
  uint64_t report_count_ = 0;
  double sum_ = 0;
  std::optional<float> mean_;
};

// The recent rate at which a counter of bytes rises.
class ByteRateMonitor {
 public:
  void record_counter(uint64_t byte_count, TimePoint now);
  [[nodiscard]] float get_bytes_per_second() const { return static_cast<float>(bytes_per_second_); }

 private:
  uint64_t byte_count_ = 0;
  double bytes_per_second_ = 0;
  TimePoint sample_time_;
};

// Decides how many maintenance tasks of a set run at a time. The count falls while tasks queue or
// the writers lose throughput, but rises while repair has less than its guaranteed share of the
// bytes that the members transfer. See journal/decisions/repair-beside-paced-writers.md.
class MaintenancePacer {
 public:
  // `member_count` is the number of members whose capacity this set may use.
  void record_task(const StripeState& task, const wire::MaintenanceResult& result,
                   Duration duration, double member_count, TimePoint now);
  void record_reached_limit() { interval_.has_reached_limit = true; }
  [[nodiscard]] size_t get_max_task_count(double member_count) const;

 private:
  static constexpr double kUnqueuedTasksWithWriters = 1.5;  // For each member.

  // The sums since the last update.
  struct Interval {
    TimePoint start_time;
    bool has_reached_limit = false;
    int task_count = 0;
    double transfer_seconds_sum = 0;
    int slowdown_count = 0;
    double log_slowdown_sum = 0;
    int utilization_count = 0;
    double utilization_sum = 0;
    int repair_count = 0;
    double repair_bytes = 0;         // That the links have carried.
    double guaranteed_rate_sum = 0;  // Of one member, in bytes per second.

    // Returns the mean time of a transfer, which is positive.
    [[nodiscard]] double get_transfer_seconds() const {
      return transfer_seconds_sum / task_count + 1e-6;
    }
  };

  void update_task_count(double member_count, TimePoint now);
  // Returns the factor for the task count that the delays of `interval` allow.
  [[nodiscard]] double compute_growth(const Interval& interval) const;

  double tasks_per_member_ = kUnqueuedTasksWithWriters;
  double unqueued_seconds_ = 0;  // The mean time of a transfer among few tasks, or 0 if unknown.
  Interval interval_;
};

}  // namespace seamfs::fragments
