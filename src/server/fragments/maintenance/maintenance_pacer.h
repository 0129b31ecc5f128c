#pragma once

#include "shared/common/types.h"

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

// Decides how many maintenance tasks of a set run at a time. The count falls while tasks queue or
// the writers are slowed down, but never below a guaranteed share. See
// journal/decisions/stripe-maintainer.md.
class MaintenancePacer {
 public:
  // `slowdown` is a result of WriterLatencyMonitor::get_slowdown(), from the task's worker.
  void record_task(float slowdown, Duration duration, TimePoint now);
  void record_reached_limit() { has_reached_limit_ = true; }
  [[nodiscard]] size_t get_max_task_count(size_t member_count) const;

 private:
  double tasks_per_member_ = 1;
  // Since the last update.
  bool has_reached_limit_ = false;
  Duration duration_sum_{};
  int task_count_ = 0;
  double slowdown_sum_ = 0;
  int slowdown_count_ = 0;
  TimePoint next_update_time_;
};

}  // namespace seamfs::fragments
