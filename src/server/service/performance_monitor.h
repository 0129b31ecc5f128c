#pragma once

#include <functional>

#include "server/service/load_tester.h"
#include "server/service/metered_network.h"
#include "server/store/store.h"

namespace seamfs::server {

// Reports one target's load and the delays of its disk, link and CPU to the manager, which compares
// them with those of its peers. A target without recent load sends no probe and no report.
class PerformanceMonitor {
 public:
  // `map` must have the target with this process's incarnation.
  PerformanceMonitor(Runtime& runtime, MeteredNetwork& network, Store& store, const ClusterMap& map,
                     TargetId target, std::function<void(wire::ManagerRequest)> send_to_manager);

  // Sets the fields that tell what is slow.
  void collect_statistics(wire::TargetStatistics& statistics) const;

 private:
  // What the next report covers.
  struct Interval {
    TimePoint start_time;
    // At the start.
    DiskWriteStatistics disk_writes;
    TrafficCounters sent;
    TrafficCounters received;

    int tick_count = 0;
    Duration tick_lateness_sum{};
  };

  void schedule_tick(Duration delay);
  void run_tick(Duration delay, Duration lateness);
  bool update_activity();
  void send_report_if_due();
  void start_interval();

  Runtime& runtime_;
  MeteredNetwork& network_;
  Store& store_;
  const ClusterMap& map_;
  const TargetId target_;
  const std::function<void(wire::ManagerRequest)> send_to_manager_;
  LinkProber prober_;
  LoadTester tester_;
  Interval interval_;
  uint64_t seen_payload_bytes_ = 0;
  TimePoint activity_end_ = TimePoint::min();
  Duration time_since_probe_{};
  Timer tick_timer_;
};

}  // namespace seamfs::server
