#include "shared/placement/group_planner.h"

#include <algorithm>
#include <array>
#include <set>

#include "shared/cluster/performance.h"
#include "shared/placement/evidence.h"

namespace seamfs {
namespace {

using PrimaryCounts = std::map<TargetId, int>;

bool has_running_primary(const ClusterMap& map, const wire::Group& group) {
  wire::Member primary;
  encode_member(get_primary(group), &primary);
  return group.lease_epoch() != 0 && map.is_running(primary);
}

void set_primary(const ClusterMap& map, TargetId target, Revision revision, wire::Group& group) {
  group.set_primary(target);
  group.set_primary_incarnation(map.targets.at(target).incarnation());
  group.set_lease_epoch(revision);
  group.clear_is_primary_pinned();
}

constexpr std::pair kNoPenalty{false, false};

// A target with a penalty leads a group only for lack of a member with a lower one.
std::pair<bool, bool> get_primary_penalty(const ClusterMap& map, TargetId id) {
  const wire::Target& target = map.targets.at(id);
  return {counts_as_failed(target), target.is_slow()};
}

// Prefers a member that has not restarted, because it needs fewer witnesses (R4).
std::optional<TargetId> elect_primary(const ClusterMap& map, const wire::Group& group,
                                      PrimaryCounts& primary_counts) {
  if (group.has_conflict()) return std::nullopt;
  std::vector<TargetId> candidates;
  std::vector<TargetId> restarted;
  for (const wire::Member& member : group.in_sync()) {
    if (!map.targets.at(member.target()).is_up() || !has_same_disk(map, member)) continue;
    (map.is_running(member) ? candidates : restarted).push_back(member.target());
  }
  if (candidates.empty() && count_servers(restarted) >= get_witness_quorum(group)) {
    candidates = restarted;
  }
  if (candidates.empty()) return std::nullopt;
  // Consecutive groups hold consecutive chunks.
  const auto leads_neighbor = [&](TargetId target) {
    return std::ranges::any_of(std::array{group.id() - 1, group.id() + 1}, [&](GroupId id) {
      return map.groups.contains(id) && map.groups.at(id).primary() == target;
    });
  };
  // A retained copy may have bytes that only a primary can serve and repair (D6).
  const auto may_repair = [&](TargetId target) {
    return is_retained(group, target) && !has_running_primary(map, group);
  };
  return std::ranges::min(candidates, {}, [&](TargetId target) {
    return std::tuple(get_primary_penalty(map, target), !may_repair(target),
                      target != group.targets(0), !is_assigned(group, target),
                      primary_counts[target], leads_neighbor(target));
  });
}

bool are_targets_in_sync(const ClusterMap& map, const wire::Group& group) {
  return std::ranges::count_if(group.in_sync(), [&](const wire::Member& member) {
           return map.is_running(member) && is_assigned(group, member.target());
         }) == group.targets_size();
}

bool needs_handover(const ClusterMap& map, const wire::Group& group) {
  if (group.is_primary_pinned()) return false;
  if (const auto penalty = get_primary_penalty(map, group.primary()); penalty != kNoPenalty) {
    return std::ranges::any_of(group.in_sync(), [&](const wire::Member& member) {
      return map.is_running(member) && get_primary_penalty(map, member.target()) < penalty;
    });
  }
  return group.primary() != group.targets(0) &&
         get_primary_penalty(map, group.targets(0)) == kNoPenalty &&
         are_targets_in_sync(map, group);
}

// Returns true if the primary has changed.
bool update_primary(const ClusterMap& map, Revision revision, PrimaryCounts& primary_counts,
                    wire::Group& group) {
  if (has_running_primary(map, group)) {
    if (!needs_handover(map, group)) return false;
    --primary_counts[group.primary()];
  }
  if (const auto primary = elect_primary(map, group, primary_counts)) {
    ++primary_counts[*primary];
    set_primary(map, *primary, revision, group);
    return true;
  }
  const bool had_primary = group.lease_epoch() != 0;
  group.set_lease_epoch(0);
  return had_primary;
}

// False if update_primary() would change nothing.
bool may_need_primary(const ClusterMap& map, const wire::Group& group) {
  return !has_running_primary(map, group) || needs_handover(map, group);
}

PrimaryCounts count_primaries(const ClusterMap& map) {
  PrimaryCounts primary_counts;
  for (const auto& [id, group] : map.groups) {
    if (has_running_primary(map, group)) ++primary_counts[group.primary()];
  }
  return primary_counts;
}

wire::Group make_empty_group(const ClusterMap& map, GroupId id, const Targets& targets) {
  wire::Group group;
  group.set_id(id);
  for (const TargetId target : targets) {
    wire::Member& member = *group.add_in_sync();
    encode_member({target, map.targets.at(target).incarnation()}, &member);
    member.set_disk_id(map.targets.at(target).disk_id());
  }
  group.set_max_lagging_count(targets.size() - std::min<size_t>(targets.size(), kReplicaCount));
  return group;
}

// Returns nothing for a new member whose target has restarted, perhaps with another disk.
std::optional<uint64_t> find_disk_id(const ClusterMap& map, const wire::Group& group,
                                     MemberId member) {
  const auto known = std::ranges::find(group.in_sync(), member, decode_member);
  if (known != group.in_sync().end()) return known->disk_id();
  const wire::Target& target = map.targets.at(member.target);
  if (target.incarnation() != member.incarnation) return std::nullopt;
  return target.disk_id();
}

bool are_valid_members(const ClusterMap& map, const wire::Group& group,
                       const wire::InSyncRequest& request) {
  std::set<TargetId> targets;
  for (const wire::Member& member : request.members()) {
    if (!is_holder(group, member.target())) return false;
    if (!targets.insert(member.target()).second) return false;
  }
  if (!request.has_successor()) {
    return targets.contains(group.primary()) && can_commit_on(map, targets) &&
           request.max_lagging_count() + kMinInSyncCount <= targets.size();
  }
  // Members whose labels have changed may share one domain. They must still find the newest copy,
  // whose primary commits nothing until it has added a member in another domain.
  return targets.contains(request.successor().target()) &&
         count_servers(targets) >= kMinInSyncCount;
}

}  // namespace

std::vector<wire::Group> plan_group_changes(const ClusterMap& map, const TargetPlan& plan,
                                            RangeSet checked_groups, Revision revision) {
  for (const auto& [id, targets] : plan) checked_groups.insert({id, id + 1});
  std::optional<PrimaryCounts> primary_counts;
  std::vector<wire::Group> changes;
  for (const ByteRange ids : checked_groups.list_ranges()) {
    for (auto id = static_cast<GroupId>(ids.begin); id < ids.end; ++id) {
      const auto planned = plan.find(id);
      const bool has_new_targets = planned != plan.end();
      if (!has_new_targets && !may_need_primary(map, map.groups.at(id))) continue;
      wire::Group group =
          id < map.groups.size() ? map.groups.at(id) : make_empty_group(map, id, planned->second);
      if (has_new_targets) {
        group.mutable_targets()->Assign(planned->second.begin(), planned->second.end());
      }
      if (!primary_counts) primary_counts = count_primaries(map);
      if (update_primary(map, revision, *primary_counts, group) || has_new_targets) {
        group.set_epoch(revision);
        changes.push_back(std::move(group));
      }
    }
  }
  return changes;
}

std::optional<wire::Group> apply_in_sync_request(const ClusterMap& map, TargetId sender,
                                                 const wire::InSyncRequest& request,
                                                 Revision revision) {
  const auto found = map.groups.find(request.group());
  if (found == map.groups.end()) return std::nullopt;
  wire::Group group = found->second;
  if (request.epoch() != group.epoch() || group.lease_epoch() == 0 || sender != group.primary()) {
    return std::nullopt;
  }
  if (!are_valid_members(map, group, request)) return std::nullopt;
  if (request.has_successor()) {
    if (!map.is_running(request.successor())) return std::nullopt;
    set_primary(map, request.successor().target(), revision, group);
  } else {
    group.set_max_lagging_count(request.max_lagging_count());
  }
  // The sender may lag. If the planner elected it again at once, no recovery would ever finish.
  group.set_is_primary_pinned(request.has_successor() && group.max_lagging_count() > 0);
  *group.mutable_in_sync() = request.members();
  for (wire::Member& member : *group.mutable_in_sync()) {
    const auto disk_id = find_disk_id(map, found->second, decode_member(member));
    if (!disk_id) return std::nullopt;
    member.set_disk_id(*disk_id);
  }
  raise_committed_version(group, decode_version(request.committed_version()));
  // The primary repeats its gap in every request. A member that leaves later was not absent.
  if (request.has_gap() && std::ranges::count(group.gaps(), request.gap().lease_epoch(),
                                              &wire::HistoryGap::lease_epoch) == 0) {
    add_history_gap(group, found->second, request.gap());
  }
  group.set_epoch(revision);
  return group;
}

}  // namespace seamfs
