#include "manager/service/servers/demotion_policy.h"

#include <spdlog/spdlog.h>

#include <set>

#include "shared/cluster/performance.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinDemotionDuration = 10s;
constexpr Duration kProbationDuration = 10s;
// A target that is demoted within kRepetitionWindow of its probation stays so four times as long.
constexpr Duration kRepetitionWindow = 30min;
constexpr int kMaxRepetitionCount = 3;
// At most one host in this many is demoted to each level, so that the rest can carry the load.
constexpr size_t kHostsPerSlowHost = 4;

// A severe demotion costs replicas, so the groups must have recovered from the previous one.
bool can_demote_host(const ClusterMap& map, std::string_view host, DemotionLevel level) {
  std::set<std::string_view> hosts;
  std::set<std::string_view> slow_hosts;
  for (const auto& [id, target] : map.targets) {
    if (!target.is_up()) continue;
    hosts.insert(target.host());
    if (get_demotion_level(target) >= level) slow_hosts.insert(target.host());
  }
  if (slow_hosts.empty() || slow_hosts.contains(host)) return true;
  const auto is_replicated = [&map](const auto& entry) {
    return map.is_fully_replicated(entry.second) &&
           std::ranges::none_of(entry.second.in_sync(), [&map](const wire::Member& member) {
             return get_demotion_level(map.targets.at(member.target())) == DemotionLevel::kSevere;
           });
  };
  return slow_hosts.size() < hosts.size() / kHostsPerSlowHost &&
         (level != DemotionLevel::kSevere || std::ranges::all_of(map.groups, is_replicated));
}

bool is_repair_running(const ClusterMap& map) {
  return std::ranges::any_of(map.stripe_sets, [](const auto& entry) {
    return entry.second.repaired_epoch() != entry.second.epoch();
  });
}

DemotionLevel get_level(const wire::Slowness& slowness) {
  return slowness.is_severe() ? DemotionLevel::kSevere : DemotionLevel::kMild;
}

}  // namespace

void DemotionPolicy::update_targets(TimePoint now) {
  for (const auto& [id, target] : map_.targets) {
    if (!target.is_up()) delays_.discard_delays(id, now);
  }
  for (const auto& [id, slowness] :
       detector_.find_slow_targets(delays_.summarize_targets(now), now)) {
    // A server that is cut off from its peers is marked down instead, which moves no data.
    if (failure_detector_.is_suspected(id) ||
        !can_demote_host(map_, map_.targets.at(id).host(), get_level(slowness))) {
      continue;
    }
    // The disks of a server share its link and its CPU.
    const bool is_shared = slowness.resource() != wire::Slowness::DISK;
    // Repair loads them unevenly, with traffic that no write rate shows.
    if (is_shared && !slowness.is_severe() && !map_.targets.at(id).has_slowness() &&
        is_repair_running(map_)) {
      continue;
    }
    for (const auto& [sibling_id, sibling] : map_.targets) {
      if (sibling_id == id || (is_shared && sibling.server() == get_server_id(id))) {
        demote_target(sibling_id, slowness, now);
      }
    }
  }
  for (const auto& [id, target] : map_.targets) {
    if (target.is_up() && get_demotion_level(target) != DemotionLevel::kNone) {
      restore_if_due(target, now);
    }
  }
}

void DemotionPolicy::demote_target(TargetId id, const wire::Slowness& slowness, TimePoint now) {
  wire::Target target = map_.targets.at(id);
  History& history = histories_[id];
  history.last_slow_time = now;
  if (!target.is_up() || get_demotion_level(target) >= get_level(slowness)) return;
  SEAMFS_COVER("manager.target_demoted");
  if (!target.is_slow()) {
    const bool is_repeated =
        std::exchange(history.resource, slowness.resource()) == slowness.resource() &&
        history.probation_start && now - *history.probation_start < kRepetitionWindow;
    history.repetition_count =
        is_repeated ? std::min(history.repetition_count + 1, kMaxRepetitionCount) : 0;
    statistics_.set_demotions_total(statistics_.demotions_total() + 1);
  }
  spdlog::warn(
      "disk {} of server {} is demoted: resource={} is_severe={} delay_us={} peer_delay_us={} "
      "repetition_count={}",
      get_disk_index(id), target.server(), wire::Slowness::Resource_Name(slowness.resource()),
      slowness.is_severe(), slowness.delay_us(), slowness.peer_delay_us(),
      history.repetition_count);
  target.set_is_slow(true);
  *target.mutable_slowness() = slowness;
  save_target_(target);
}

// A target without load looks healthy, so its probation gives it fragments, which writers can
// resend elsewhere, before it gets groups, which every commit must wait for.
void DemotionPolicy::restore_if_due(const wire::Target& target, TimePoint now) {
  History& history = histories_[target.id()];
  const TimePoint due_time =
      target.is_slow()
          ? history.last_slow_time + kMinDemotionDuration * (1 << (2 * history.repetition_count))
          : history.probation_start.value_or(TimePoint()) + kProbationDuration;
  if (now < due_time || detector_.is_suspected(target.id())) return;
  SEAMFS_COVER("manager.target_restored");
  spdlog::info("disk {} of server {} is {}", get_disk_index(target.id()), target.server(),
               target.is_slow() ? "on probation" : "no longer slow");
  wire::Target restored = target;
  if (target.is_slow()) {
    history.probation_start = now;
    restored.set_is_slow(false);
  } else {
    restored.clear_slowness();
  }
  save_target_(restored);
}

void DemotionPolicy::fill_status(wire::ClusterStatus& status) const {
  for (const auto& [id, slowness] : detector_.list_lagging_targets()) {
    const wire::Target& target = map_.targets.at(id);
    if (!target.is_up() || target.has_slowness()) continue;
    status.add_notes(fmt::format(
        "disk {} of server-{} ({}) is slow: its delay is {:.1f} ms, against {:.1f} ms on other "
        "servers. If that lasts, check its disk, network link and CPU.",
        get_disk_index(id), target.server(), target.address(),
        static_cast<double>(slowness.delay_us()) / 1e3,
        static_cast<double>(slowness.peer_delay_us()) / 1e3));
  }
}

}  // namespace seamfs
