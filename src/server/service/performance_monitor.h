#pragma once

#include <functional>
#include <map>
#include <vector>

#include "server/replication/replicator.h"
#include "server/store/store.h"

namespace seamfs::server {

// Reports to the manager the delays that one target sees: those of its disk and its timers, those
// of the members of its groups, and those that clients have measured of it.
class PerformanceMonitor {
 public:
  // `map` must have the target.
  PerformanceMonitor(Runtime& runtime, Store& store, Replicator& replicator, const ClusterMap& map,
                     TargetId target, std::function<void(wire::ManagerRequest)> send_to_manager);

  void record_fragment_latency(const wire::FragmentRequestBatch& batch);
  // Sets the fields that tell what is slow.
  void collect_statistics(wire::TargetStatistics& statistics) const;

 private:
  void schedule_tick();
  void run_tick(Duration lateness);
  void add_disk_delay(const StoreStatistics& store, wire::PerformanceReport& report);
  void add_fragment_delays(wire::PerformanceReport& report);
  void finish_sample();

  Runtime& runtime_;
  Store& store_;
  Replicator& replicator_;
  const ClusterMap& map_;
  const TargetId target_;
  const std::function<void(wire::ManagerRequest)> send_to_manager_;

  // Delays are sampled over short intervals. A sample is reported if a delay is or was long, and
  // otherwise once per kPerformanceReportInterval.
  TimePoint sample_start_time_ = runtime_.get_time();
  DiskWriteStatistics sample_start_writes_ = store_.get_statistics().disk_writes;
  std::vector<uint64_t> put_latencies_us_;
  std::vector<uint64_t> get_latencies_us_;
  std::map<TargetId, std::vector<uint64_t>> late_put_latencies_us_;  // Of other targets.
  TimePoint last_report_time_ = sample_start_time_;
  DiskWriteStatistics last_report_writes_ = sample_start_writes_;
  double last_report_rate_ = 0;  // In bytes per second.
  bool was_delayed_ = false;
  Duration longest_pause_{};
  TimePoint longest_pause_time_ = sample_start_time_;
  Timer tick_timer_;
};

}  // namespace seamfs::server
