#include "manager/service/servers/demotion_policy.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

#include "shared/cluster/performance.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/membership.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMinDemotionDuration = 20s;
// A target that is demoted within kRepetitionWindow of its return stays so three times as long.
constexpr Duration kRepetitionWindow = 30min;
constexpr int kRepetitionFactor = 3;
constexpr int kMaxRepetitionCount = 3;
// A target is replaced if it is far behind for kMinDemotionDuration, with no longer gap than this.
constexpr Duration kMaxLagGap = 2s;
// A stall within this time of a return is no accident.
constexpr Duration kRelapseWindow = 30s;
// At most one host in this many counts as failed, so that the rest can carry the load.
constexpr size_t kHostsPerFailedHost = 4;
constexpr size_t kServersPerDemotedServer = 8;
constexpr size_t kMinDemotionLimit = 2;
// A demotion moves load and every client's connections to the successors. Their delays in this time
// may be its result, and another demotion would only pass them on.
constexpr Duration kSettlingTime = 10s;
constexpr size_t kMaxNamedTargetCount = 3;

// A delay that many servers have is the noise of the fleet, which their successors would have too.
// Only a target that `is_urgent` is demoted beyond that, while most servers remain.
bool is_within_limit(const ClusterMap& map, ServerId server, bool is_urgent) {
  std::set<ServerId> servers;
  std::set<ServerId> slow_servers{server};
  for (const auto& [id, target] : map.targets) {
    if (!target.is_up()) continue;
    servers.insert(target.server());
    if (target.is_slow()) slow_servers.insert(target.server());
  }
  const size_t limit = std::max(servers.size() / kServersPerDemotedServer, kMinDemotionLimit);
  return 2 * slow_servers.size() < servers.size() &&
         (is_urgent || slow_servers.size() <= limit || !SEAMFS_RULE("P10.limit"));
}

// That can cost replicas, so the groups must have recovered from the previous such host.
bool may_count_as_failed(const ClusterMap& map, std::string_view host) {
  std::set<std::string_view> hosts;
  std::set<std::string_view> failed_hosts;
  for (const auto& [id, target] : map.targets) {
    if (!target.is_up()) continue;
    hosts.insert(target.host());
    if (counts_as_failed(target)) failed_hosts.insert(target.host());
  }
  if (failed_hosts.empty() || failed_hosts.contains(host)) return true;
  const auto is_replicated = [&map](const auto& entry) {
    return map.is_fully_replicated(entry.second) &&
           std::ranges::none_of(entry.second.in_sync(), [&map](const wire::Member& member) {
             return counts_as_failed(map.targets.at(member.target()));
           });
  };
  return failed_hosts.size() < hosts.size() / kHostsPerFailedHost &&
         std::ranges::all_of(map.groups, is_replicated);
}

std::string name_target(const wire::Target& target) {
  return fmt::format("disk {} of server-{} ({})", get_disk_index(target.id()), target.server(),
                     target.address());
}

bool is_repair_running(const ClusterMap& map) {
  return std::ranges::any_of(map.stripe_sets, [](const auto& entry) {
    return entry.second.repaired_epoch() != entry.second.epoch();
  });
}

double convert_to_milliseconds(uint64_t microseconds) {
  return static_cast<double>(microseconds) / 1e3;
}

}  // namespace

void DemotionPolicy::demote_slow_targets(TimePoint now) {
  for (const auto& [id, target] : map_.targets) {
    if (!target.is_up()) delays_.discard_delays(id, now);
    // An outage begins like a stall.
    if (!target.is_up() && !target.has_slowness()) histories_.erase(id);
  }
  const bool is_loaded_by_repair = track_repair(now);
  for (auto [id, verdict] : detector_.find_slow_targets(delays_.summarize_targets(now), now)) {
    // A server that is cut off from its peers is marked down instead, which moves no data.
    if (failure_detector_.is_suspected(id)) continue;
    const wire::Target& target = map_.targets.at(id);
    verdict.slowness.set_is_severe(!counts_as_failed(target) &&
                                   needs_replacement(id, verdict, now) &&
                                   may_count_as_failed(map_, target.host()));
    if (!target.is_slow() && !verdict.slowness.is_severe() && !may_demote(target, verdict, now)) {
      continue;
    }
    // The disks of a server share its link and its CPU.
    const bool is_shared = verdict.slowness.resource() != wire::Slowness::DISK;
    // Repair loads them unevenly, with traffic that no write rate shows.
    if ((is_shared || !verdict.is_sustained) && !verdict.is_stalled && !target.is_slow() &&
        is_loaded_by_repair)
      continue;
    for (const auto& [sibling_id, sibling] : map_.targets) {
      if (sibling_id == id || (is_shared && sibling.server() == get_server_id(id))) {
        demote_target(sibling_id, verdict, now);
      }
    }
  }
}

bool DemotionPolicy::may_demote(const wire::Target& target,
                                const SlownessDetector::Verdict& verdict, TimePoint now) const {
  const bool is_urgent = verdict.is_unfit_for_commits || verdict.is_far_behind;
  const bool is_settling = now < last_demotion_time_ + kSettlingTime && SEAMFS_RULE("P10.settling");
  return (is_urgent || verdict.is_stalled || !is_settling) &&
         is_within_limit(map_, target.server(), is_urgent);
}

// The detector's averages keep the delays of a repair for some seconds after its end.
bool DemotionPolicy::track_repair(TimePoint now) {
  constexpr Duration kMaxAftereffectTime = std::chrono::seconds(6);
  if (!is_repair_running(map_)) {
    repair_start_time_.reset();
    return now < repair_effect_end_time_;
  }
  repair_start_time_ = repair_start_time_.value_or(now);
  repair_effect_end_time_ = now + std::min(now - *repair_start_time_, kMaxAftereffectTime);
  return true;
}

// A member of a group of four delays no commit, and its primaries drop it while it is far behind.
bool DemotionPolicy::needs_replacement(TargetId id, const SlownessDetector::Verdict& verdict,
                                       TimePoint now) {
  if (verdict.is_far_behind) {
    History& history = histories_[id];
    if (now > history.lag_end_time + kMaxLagGap) history.lag_start_time = now;
    history.lag_end_time = now;
    if (now >= history.lag_start_time + kMinDemotionDuration || history.repetition_count > 1)
      return true;
  }
  if (!verdict.is_unfit_for_commits) return false;
  return std::ranges::any_of(map_.groups, [&](const auto& entry) {
    const wire::Group& group = entry.second;
    const bool is_awaited = group.targets_size() <= static_cast<int>(kReplicaCount) ||
                            (verdict.is_far_behind && group.max_lagging_count() == 0);
    return is_awaited && is_in_sync(group, id);
  });
}

void DemotionPolicy::demote_target(TargetId id, const SlownessDetector::Verdict& verdict,
                                   TimePoint now) {
  wire::Target target = map_.targets.at(id);
  if (!target.is_up()) return;
  History& history = histories_[id];
  history.last_slow_time = now;
  const wire::Slowness& slowness = verdict.slowness;
  // A single stall or a short lag is no problem for an operator to repair.
  const bool needs_cause = target.has_slowness() ? slowness.is_severe() && !counts_as_failed(target)
                                                 : verdict.is_sustained || slowness.is_severe() ||
                                                       (verdict.is_stalled &&
                                                        now < history.return_time + kRelapseWindow);
  if (verdict.is_sustained || slowness.is_severe() || slowness.resource() == wire::Slowness::DISK) {
    history.stalled_incarnation.reset();
  } else if (needs_cause) {
    history.stalled_incarnation = target.incarnation();
  }
  if (target.is_slow() && !needs_cause) return;
  SEAMFS_COVER("manager.target_demoted");
  if (needs_cause && !target.has_slowness()) {
    const bool is_repeated =
        std::exchange(history.resource, slowness.resource()) == slowness.resource() &&
        now < history.return_time + kRepetitionWindow;
    history.repetition_count =
        is_repeated ? std::min(history.repetition_count + 1, kMaxRepetitionCount) : 0;
  }
  if (!target.is_slow()) {
    statistics_.set_demotions_total(statistics_.demotions_total() + 1);
    last_demotion_time_ = now;
  }
  spdlog::log(needs_cause ? spdlog::level::warn : spdlog::level::info,
              "disk {} of server {} is demoted: resource={} counts_as_failed={} delay_us={} "
              "peer_delay_us={} repetition_count={}",
              get_disk_index(id), target.server(),
              wire::Slowness::Resource_Name(slowness.resource()), slowness.is_severe(),
              slowness.delay_us(), slowness.peer_delay_us(), history.repetition_count);
  target.set_is_slow(true);
  if (needs_cause) *target.mutable_slowness() = slowness;
  save_target_(target);
}

void DemotionPolicy::restore_due_targets(TimePoint now) {
  for (const auto& [id, target] : map_.targets) {
    // Up to format 3, a record may have `slowness` alone.
    if (!target.is_up() || (!target.is_slow() && !target.has_slowness())) continue;
    History& history = histories_[id];
    // A restart shows that the stall was the start of an outage.
    if (history.stalled_incarnation.value_or(target.incarnation()) != target.incarnation()) {
      history = {};
    }
    Duration duration = kMinDemotionDuration;
    for (int count = 0; count < history.repetition_count && target.has_slowness(); ++count) {
      duration *= kRepetitionFactor;
    }
    if (now < history.last_slow_time + duration || detector_.is_suspected(id)) continue;
    SEAMFS_COVER("manager.target_restored");
    spdlog::info("disk {} of server {} is no longer slow", get_disk_index(id), target.server());
    if (history.last_slow_time != TimePoint()) history.return_time = now;
    history.stalled_incarnation.reset();
    wire::Target restored = target;
    restored.set_is_slow(false);
    restored.clear_slowness();
    save_target_(restored);
  }
}

void DemotionPolicy::fill_status(wire::ClusterStatus& status) const {
  auto lagging_targets = detector_.list_lagging_targets();
  std::erase_if(lagging_targets, [this](const auto& entry) {
    const wire::Target& target = map_.targets.at(entry.first);
    return !target.is_up() || target.has_slowness();
  });
  std::vector<std::string> notes;
  notes.reserve(lagging_targets.size());
  for (const auto& [id, slowness] : lagging_targets) {
    notes.push_back(
        fmt::format("{} is slow: its delay is {:.1f} ms, against {:.1f} ms on other servers.",
                    name_target(map_.targets.at(id)), convert_to_milliseconds(slowness.delay_us()),
                    convert_to_milliseconds(slowness.peer_delay_us())));
  }
  for (const auto& [id, target] : map_.targets) {
    if (target.is_up() && target.is_slow() && !target.has_slowness() &&
        std::ranges::count(std::views::keys(lagging_targets), id) == 0) {
      notes.push_back(fmt::format("{} was slow in the last {} s, so it leads no groups.",
                                  name_target(target), kMinDemotionDuration / 1s));
    }
  }
  for (const std::string& note : notes | std::views::take(kMaxNamedTargetCount)) {
    status.add_notes(note + " If that lasts, check its disk, network link and CPU.");
  }
}

}  // namespace seamfs
