#include "server/service/performance_monitor.h"

#include <algorithm>

#include "shared/cluster/performance.h"

namespace seamfs::server {
namespace {

using namespace std::chrono_literals;

// Not a divisor of the 100 ms period with which Linux enforces CPU quotas.
constexpr Duration kTickInterval = 23ms;
constexpr Duration kIdleTickInterval = 200ms;
constexpr Duration kProbeInterval = 130ms;
constexpr Duration kActivityTimeout = 30s;
// For the header and the framing.
constexpr uint64_t kMessageAllowanceBytes = 256;

uint64_t get_load_bytes(const TrafficCounters& start, const TrafficCounters& end) {
  return end.payload_bytes - start.payload_bytes +
         (end.message_count - start.message_count) * kMessageAllowanceBytes;
}

void encode_link_delay(const LinkDelay& delay, wire::PerformanceReport& report) {
  report.set_link_delay_us(delay.round_trip_time / 1us);
  report.set_is_send_delayed(delay.send_excess > 2 * delay.receive_excess + kToleratedDelay);
  report.set_is_receive_delayed(delay.receive_excess > 2 * delay.send_excess + kToleratedDelay);
}

}  // namespace

PerformanceMonitor::PerformanceMonitor(Runtime& runtime, MeteredNetwork& network, Store& store,
                                       const ClusterMap& map, TargetId target,
                                       std::function<void(wire::ManagerRequest)> send_to_manager)
    : runtime_(runtime),
      network_(network),
      store_(store),
      map_(map),
      target_(target),
      send_to_manager_(std::move(send_to_manager)),
      prober_(runtime, network.get_unmetered_network(), map,
              {target, map.targets.at(target).incarnation()}),
      tester_(runtime, store.get_metadata_files(), prober_),
      tick_timer_(runtime) {
  start_interval();
  schedule_tick(kIdleTickInterval);
}

void PerformanceMonitor::collect_statistics(wire::TargetStatistics& statistics) const {
  const wire::Target& entry = map_.targets.at(target_);
  if (!entry.is_slow()) return;
  const wire::Slowness::Resource resource = entry.slowness().resource();
  statistics.set_demoted_for_disk(resource == wire::Slowness::DISK ? 1 : 0);
  statistics.set_demoted_for_link(resource == wire::Slowness::LINK ? 1 : 0);
  statistics.set_demoted_for_cpu(resource == wire::Slowness::CPU ? 1 : 0);
}

void PerformanceMonitor::schedule_tick(Duration delay) {
  tick_timer_.start(delay, [this, delay, deadline = runtime_.get_time() + delay] {
    run_tick(delay, runtime_.get_time() - deadline);
  });
}

void PerformanceMonitor::run_tick(Duration delay, Duration lateness) {
  network_.count_sent_bytes();
  const bool is_active = update_activity();
  schedule_tick(is_active ? kTickInterval : kIdleTickInterval);
  ++interval_.tick_count;
  interval_.tick_lateness_sum += lateness;
  tester_.advance_test(map_.targets.at(target_));
  if (is_active) {
    send_report_if_due();
  } else {
    start_interval();
  }
  time_since_probe_ += delay;
  if (time_since_probe_ < kProbeInterval) return;
  prober_.update_peers(is_active);
  prober_.send_probes(std::exchange(time_since_probe_, {}));
}

// Returns true if the target has moved file bytes recently, or is slow.
bool PerformanceMonitor::update_activity() {
  const uint64_t payload_bytes =
      network_.get_sent().payload_bytes + network_.get_received().payload_bytes;
  if (std::exchange(seen_payload_bytes_, payload_bytes) != payload_bytes ||
      map_.targets.at(target_).is_slow()) {
    activity_end_ = runtime_.get_time() + kActivityTimeout;
  }
  return runtime_.get_time() < activity_end_;
}

void PerformanceMonitor::send_report_if_due() {
  const Duration elapsed = runtime_.get_time() - interval_.start_time;
  if (elapsed < kUrgentPerformanceReportInterval - kTickInterval) return;

  const StoreStatistics store = store_.get_statistics();
  const auto write_count =
      static_cast<int64_t>(store.disk_writes.write_count - interval_.disk_writes.write_count);
  const Duration latency_sum = store.disk_writes.latency_sum - interval_.disk_writes.latency_sum;
  const Duration disk_delay =
      std::max(store.oldest_pending_age, latency_sum / std::max<int64_t>(write_count, 1));
  const std::optional<LinkDelay> link_delay = prober_.get_delay();
  const Duration cpu_delay = interval_.tick_lateness_sum / interval_.tick_count;
  if (elapsed < kPerformanceReportInterval &&
      std::max({disk_delay, link_delay.value_or(LinkDelay()).round_trip_time, cpu_delay}) <
          kToleratedDelay) {
    return;
  }

  wire::ManagerRequest request;
  wire::PerformanceReport& report = *request.mutable_performance_report();
  report.set_interval_us(elapsed / 1us);
  report.set_disk_bytes(store.disk_writes.byte_count - interval_.disk_writes.byte_count);
  report.set_sent_bytes(get_load_bytes(interval_.sent, network_.get_sent()));
  report.set_received_bytes(get_load_bytes(interval_.received, network_.get_received()));
  report.set_cpu_delay_us(cpu_delay / 1us);
  // A load test is judged by its rate, because its bursts delay a healthy disk and link too.
  if (!tester_.is_testing()) {
    if (disk_delay > 0s) report.set_disk_delay_us(disk_delay / 1us);
    if (link_delay) encode_link_delay(*link_delay, report);
  }
  report.set_disk_busy_us((store.disk_writes.busy_time - interval_.disk_writes.busy_time) / 1us);
  report.set_passed_test_count(tester_.get_passed_count());
  send_to_manager_(std::move(request));
  start_interval();
}

void PerformanceMonitor::start_interval() {
  interval_ = {.start_time = runtime_.get_time(),
               .disk_writes = store_.get_statistics().disk_writes,
               .sent = network_.get_sent(),
               .received = network_.get_received()};
}

}  // namespace seamfs::server
