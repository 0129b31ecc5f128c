#include "server/service/performance_monitor.h"

#include <algorithm>

#include "shared/cluster/performance.h"

namespace seamfs::server {
namespace {

using namespace std::chrono_literals;

// Not a divisor of the 100 ms period with which Linux enforces CPU quotas.
constexpr Duration kTickInterval = 53ms;
constexpr Duration kSampleInterval = 150ms;
constexpr double kMinLoadedRate = 1e6;  // In bytes per second.
constexpr size_t kMaxFragmentSampleCount = 256;

void add_sample(std::vector<uint64_t>& samples, uint64_t sample) {
  if (samples.size() < kMaxFragmentSampleCount) samples.push_back(sample);
}

// Returns 0 without samples.
uint64_t take_median(std::vector<uint64_t>& samples) {
  if (samples.empty()) return 0;
  const auto middle = samples.begin() + std::ssize(samples) / 2;
  std::ranges::nth_element(samples, middle);
  const uint64_t median = *middle;
  samples.clear();
  return median;
}

bool has_long_delay(const wire::PerformanceReport& report) {
  uint64_t delay_us =
      std::max({report.disk_delay_us(), report.put_delay_us(), report.get_delay_us()});
  for (const auto& member : report.members()) {
    if (!member.late_put_delays_us().empty()) return true;
    delay_us = std::max({delay_us, member.heartbeat_delay_us(), member.commit_delay_us()});
  }
  return decode_delay(std::max(delay_us, report.pause_us())) > kToleratedDelay;
}

}  // namespace

PerformanceMonitor::PerformanceMonitor(Runtime& runtime, Store& store, Replicator& replicator,
                                       const ClusterMap& map, TargetId target,
                                       std::function<void(wire::ManagerRequest)> send_to_manager)
    : runtime_(runtime),
      store_(store),
      replicator_(replicator),
      map_(map),
      target_(target),
      send_to_manager_(std::move(send_to_manager)),
      tick_timer_(runtime) {
  schedule_tick();
}

void PerformanceMonitor::record_fragment_latency(const wire::FragmentRequestBatch& batch) {
  if (batch.has_last_put_latency_us()) add_sample(put_latencies_us_, batch.last_put_latency_us());
  if (batch.has_last_get_latency_us()) add_sample(get_latencies_us_, batch.last_get_latency_us());
  for (const auto& late : batch.late_targets()) {
    if (!map_.targets.contains(late.target())) continue;
    add_sample(late_put_latencies_us_[late.target()], late.latency_us());
  }
}

void PerformanceMonitor::collect_statistics(wire::TargetStatistics& statistics) const {
  const wire::Target& entry = map_.targets.at(target_);
  if (!entry.has_slowness()) return;
  const wire::Slowness::Resource resource = entry.slowness().resource();
  statistics.set_demoted_for_disk(resource == wire::Slowness::DISK ? 1 : 0);
  statistics.set_demoted_for_link(resource == wire::Slowness::LINK ? 1 : 0);
  statistics.set_demoted_for_cpu(resource == wire::Slowness::CPU ? 1 : 0);
}

void PerformanceMonitor::schedule_tick() {
  tick_timer_.start(kTickInterval, [this, deadline = runtime_.get_time() + kTickInterval] {
    run_tick(std::max<Duration>(runtime_.get_time() - deadline, 0s));
  });
}

void PerformanceMonitor::run_tick(Duration lateness) {
  schedule_tick();
  const TimePoint now = runtime_.get_time();
  if (2 * lateness >= longest_pause_ || now - longest_pause_time_ > kPerformanceReportInterval) {
    longest_pause_ = lateness;
    longest_pause_time_ = now;
  }
  if (now - sample_start_time_ >= kSampleInterval) finish_sample();
}

void PerformanceMonitor::add_disk_delay(const StoreStatistics& store,
                                        wire::PerformanceReport& report) {
  const DiskWriteStatistics& end = store.disk_writes;
  const DiskWriteStatistics start = std::exchange(sample_start_writes_, end);
  Duration delay = store.oldest_pending_age;
  if (end.write_count > start.write_count) {
    const Duration latency = (end.latency_sum - start.latency_sum) /
                             static_cast<int64_t>(end.write_count - start.write_count);
    const auto queue_time = (end.busy_time - start.busy_time) *
                            (static_cast<double>(store.pending_bytes) /
                             static_cast<double>(end.byte_count - start.byte_count));
    // The rate of a disk that was mostly idle says little about how fast it empties a queue.
    const bool is_busy = 2 * (end.busy_time - start.busy_time) > kSampleInterval;
    delay = std::max(
        {delay, latency, is_busy ? std::chrono::duration_cast<Duration>(queue_time) : Duration()});
  }
  if (delay > 0s) report.set_disk_delay_us(delay / 1us);
}

void PerformanceMonitor::add_fragment_delays(wire::PerformanceReport& report) {
  for (const auto& [target, latencies] : std::exchange(late_put_latencies_us_, {})) {
    wire::PerformanceReport::MemberDelay& member = *report.add_members();
    member.set_target(target);
    member.mutable_late_put_delays_us()->Assign(latencies.begin(), latencies.end());
  }
  report.set_put_sample_count(put_latencies_us_.size());
  report.set_put_delay_us(take_median(put_latencies_us_));
  report.set_get_delay_us(take_median(get_latencies_us_));
}

void PerformanceMonitor::finish_sample() {
  const TimePoint now = runtime_.get_time();
  const StoreStatistics store = store_.get_statistics();
  const double rate =
      static_cast<double>(store.disk_writes.byte_count - sample_start_writes_.byte_count) /
      ((now - std::exchange(sample_start_time_, now)) / 1.0s);
  // Behind a slow inbound link, a target sees no delay.
  const bool has_lost_load = last_report_rate_ > kMinLoadedRate && 3 * rate < last_report_rate_;
  wire::ManagerRequest request;
  wire::PerformanceReport& report = *request.mutable_performance_report();
  report.set_pause_us(longest_pause_ / 1us);
  add_disk_delay(store, report);
  add_fragment_delays(report);
  replicator_.take_member_delays(report);
  const bool is_delayed = has_long_delay(report) || has_lost_load;
  if (!std::exchange(was_delayed_, is_delayed) && !is_delayed &&
      now - last_report_time_ < kPerformanceReportInterval) {
    return;
  }
  const DiskWriteStatistics start = std::exchange(last_report_writes_, store.disk_writes);
  report.set_interval_us((now - std::exchange(last_report_time_, now)) / 1us);
  report.set_disk_bytes(store.disk_writes.byte_count - start.byte_count);
  report.set_disk_busy_us((store.disk_writes.busy_time - start.busy_time) / 1us);
  last_report_rate_ =
      static_cast<double>(report.disk_bytes()) / (decode_delay(report.interval_us()) / 1.0s);
  send_to_manager_(std::move(request));
}

}  // namespace seamfs::server
