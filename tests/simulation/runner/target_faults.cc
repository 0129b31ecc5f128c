// The faults of FaultInjector that concern single disks of a server, and their repair.
#include "shared/common/test_hooks.h"
#include "simulation/model/checker.h"
#include "simulation/runner/fault_injector.h"

namespace seamfs::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kMaxDiskCount = 4;

}  // namespace

TargetId FaultInjector::draw_target(size_t server) {
  return make_target_id(server, random_.draw_index(cluster_.get_disk_count(server)));
}

void FaultInjector::fail_disk(TargetId target, Task after_failure) {
  cluster_.print_trace("FAULT failed disk, target={}", target);
  failed_disks_.insert(target);
  cluster_.get_disk(target).set_failed(true);
  schedule_recovery([this, target, after_failure = std::move(after_failure)]() mutable {
    failed_disks_.erase(target);
    disk_repair_times_[get_server_id(target)] = cluster_.get_time();
    cluster_.get_disk(target).set_failed(false);
    after_failure();
  });
}

// Stands in for the operator of a server that keeps running without one of its disks.
void FaultInjector::restart_failed_targets(size_t index) {
  if (!cluster_.has_failed_target(index)) return;
  for (uint32_t disk_index = 0; disk_index < cluster_.get_disk_count(index); ++disk_index) {
    if (failed_disks_.contains(make_target_id(index, disk_index))) return;
  }
  SEAMFS_COVER("fault.operator_restarted_target");
  const std::vector<wire::TargetReport> reports = cluster_.get_server(index).list_reports();
  cluster_.stop_server(index);
  for (const wire::TargetReport& report : reports) {
    if (report.state() != wire::TargetReport::FAILED) continue;
    if (!may_have_disk_error(index) && status_) {
      status_ = make_violation("a target stopped without a disk fault\n  {} {}: {}",
                               get_server_name(index), report.directory(), report.failure());
    }
  }
  cluster_.start_server(index);
}

// A disk fails, and an operator later replaces it by an empty one.
void FaultInjector::inject_disk_loss() {
  const size_t index = choose_damaged_server();
  const TargetId target = draw_target(index);
  fail_disk(target, [this, index, target] {
    if (damaged_server_ != index) return;
    cluster_.print_trace("FAULT empty disk, target={}", target);
    cluster_.stop_server(index);
    cluster_.get_disk(target).restore_image({});
    restart_server(index);
  });
}

void FaultInjector::inject_slow_disk() {
  const TargetId target = draw_target(draw_server());
  const auto max_latency = random_.choose_value<Duration>({30ms, 200ms, 600ms});
  const int factor =
      1 + max_latency / std::max<Duration>(cluster_.get_options().disk.max_latency, 1us);
  cluster_.print_trace("FAULT slow disk, target={} factor={}", target, factor);
  cluster_.get_disk(target).set_latency_factor(factor);
  schedule_recovery([this, target] { cluster_.get_disk(target).set_latency_factor(1); });
}

// The server runs for a small part of each period, as under a CPU quota.
void FaultInjector::inject_slow_server() {
  SimulatedNode& node = cluster_.get_server_node(draw_server());
  const auto period = random_.choose_value<Duration>({100ms, 300ms, 750ms});
  const Duration pause_duration = period - period / random_.choose_value({3, 10, 100});
  const Duration duration = random_.draw_duration(1s, 6s);
  for (Duration delay{}; delay < duration; delay += period) {
    schedule_recovery(delay, [&node] { node.pause(); });
    schedule_recovery(delay + pause_duration, [&node] { node.resume(); });
  }
}

void FaultInjector::inject_disk_addition() {
  const size_t index = draw_server();
  if (cluster_.get_disk_count(index) == kMaxDiskCount) return;
  crash_server(index);
  cluster_.add_disk(index);
}

void FaultInjector::inject_crash_loop() {
  const size_t index = draw_server();
  const auto max_interval = random_.choose_value<Duration>({50ms, 400ms, 1s});
  Duration delay{};
  for (int count = random_.choose_value({3, 6, 12}); count > 0; --count) {
    schedule_recovery(delay, [this, index] { cluster_.stop_server(index); });
    delay += random_.draw_duration(0s, max_interval);
    schedule_recovery(delay, [this, index] { restart_server(index); });
    delay += random_.draw_duration(0s, max_interval);
  }
}

}  // namespace seamfs::simulation
