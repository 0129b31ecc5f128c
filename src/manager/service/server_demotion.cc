// The part of ServerRegistry that demotes slow targets and restores them.
#include <spdlog/spdlog.h>

#include <set>

#include "manager/service/server_registry.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinDemotionDuration = 10s;
constexpr uint32_t kRequiredTestCount = 2;
// A target that is demoted within kRelapseWindow of its return stays slow four times as long.
constexpr Duration kRelapseWindow = 30min;
constexpr int kMaxRelapseCount = 4;
// At most one host in this many is slow, so that the rest can carry the load.
constexpr size_t kHostsPerSlowHost = 4;

// One failure domain at a time: the groups of the previous one must be fully replicated again.
bool can_demote_host(const ClusterMap& map, std::string_view host) {
  std::set<std::string_view> hosts;
  std::set<std::string_view> slow_hosts;
  for (const auto& [id, target] : map.targets) {
    if (!target.is_up()) continue;
    hosts.insert(target.host());
    if (target.is_slow()) slow_hosts.insert(target.host());
  }
  if (slow_hosts.empty() || slow_hosts.contains(host)) return true;
  return slow_hosts.size() < hosts.size() / kHostsPerSlowHost &&
         std::ranges::all_of(
             map.groups,
             [&map](const auto& entry) { return map.is_fully_replicated(entry.second); });
}

}  // namespace

void ServerRegistry::handle_performance_report(TargetId sender,
                                               const wire::PerformanceReport& report) {
  const TimePoint now = state_.get_active_time();
  Target& target = *find_target(sender);
  const auto slowness = slowness_detector_.add_report(sender, report, now);
  if (slowness)
    target.min_restore_time = std::max(target.min_restore_time, now + kMinDemotionDuration);
  if (target.record.target().is_slow()) {
    if (report.passed_test_count() >= kRequiredTestCount && now >= target.min_restore_time) {
      restore_target(target);
    }
    return;
  }
  // A server that is cut off from its peers is marked down instead, which moves no data.
  if (!slowness || detector_.is_suspected(sender) ||
      !can_demote_host(state_.map, target.record.target().host())) {
    return;
  }
  for (auto& [id, sibling] : get_server(target).targets) {
    if (id == sender || slowness->resource() != wire::Slowness::DISK)
      demote_target(sibling, *slowness);
  }
}

void ServerRegistry::demote_target(Target& target, wire::Slowness slowness) {
  wire::Target& entry = *target.record.mutable_target();
  if (entry.is_slow() || !entry.is_up()) return;
  SEAMFS_COVER("manager.target_demoted");
  const bool is_relapse =
      target.restore_time && state_.get_active_time() - *target.restore_time < kRelapseWindow;
  target.relapse_count = is_relapse ? std::min(target.relapse_count + 1, kMaxRelapseCount) : 0;
  target.min_restore_time =
      state_.get_active_time() + kMinDemotionDuration * (1 << (2 * target.relapse_count));
  slowness_detector_.set_test_rates(entry.id(), slowness);
  spdlog::warn(
      "disk {} of server {} is demoted: resource={} delay_us={} peer_delay_us={} "
      "test_disk_bytes_per_second={} test_network_bytes_per_second={} relapse_count={}",
      get_disk_index(entry.id()), entry.server(),
      wire::Slowness::Resource_Name(slowness.resource()), slowness.delay_us(),
      slowness.peer_delay_us(), slowness.test_disk_bytes_per_second(),
      slowness.test_network_bytes_per_second(), target.relapse_count);
  entry.set_is_slow(true);
  *entry.mutable_slowness() = std::move(slowness);
  save_target(target);
  wire::ManagerStatistics& statistics = state_.context.statistics;
  statistics.set_demotions_total(statistics.demotions_total() + 1);
}

void ServerRegistry::restore_target(Target& target) {
  SEAMFS_COVER("manager.target_restored");
  wire::Target& entry = *target.record.mutable_target();
  spdlog::info("disk {} of server {} is no longer slow", get_disk_index(entry.id()),
               entry.server());
  target.restore_time = state_.get_active_time();
  entry.set_is_slow(false);
  entry.clear_slowness();
  save_target(target);
}

}  // namespace seamfs
