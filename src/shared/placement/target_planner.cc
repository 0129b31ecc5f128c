#include "shared/placement/target_planner.h"

#include <algorithm>
#include <array>
#include <functional>
#include <numeric>
#include <optional>
#include <set>
#include <tuple>

#include "shared/cluster/performance.h"
#include "shared/placement/evidence.h"
#include "shared/placement/membership.h"
#include "shared/placement/primary_balancer.h"

namespace seamfs {
namespace {

// New groups take their backups within this distance of the primary on a ring of the targets.
constexpr size_t kRingRadius = 4;
// On a ring of this size, they are within that distance of each other too. A target then exchanges
// heartbeats with 8 peers instead of 14.
constexpr size_t kMinSparseRingSize = 16;
// For each backup, an index into the offsets +1, -1, +2, -2, +3, -3, +4, -4.
constexpr std::array<std::array<size_t, 4>, 8> kNearbyOffsetIndexes{{{0, 3, 1, 2},
                                                                     {1, 4, 0, 2},
                                                                     {5, 3, 0, 1},
                                                                     {6, 4, 2, 0},
                                                                     {3, 2, 0, 1},
                                                                     {1, 0, 5, 3},
                                                                     {4, 2, 1, 0},
                                                                     {7, 1, 3, 5}}};
// These bound the map update of one plan.
constexpr size_t kMaxReplacementCount = 1024;
constexpr size_t kMaxHandoverCount = 256;
// Of equally loaded sources, a move considers this many, and those near its destination.
constexpr size_t kMaxDistantSourceCount = 32;
// From this size on, a file has room for groups without common members.
constexpr size_t kMinSpreadRingSize = 64;
// A nearly full target gives up this fraction of its replicas at a time.
constexpr size_t kEvacuationDivisor = 4;
// A move must leave the destination below the source by half a replica, so that slightly different
// capacities cause none.
constexpr double kMoveThreshold = 0.75;

using Limit = TargetSpace::Limit;

// A file has consecutive groups, so on a large ring each group is far from the previous one. The
// step is coprime to `ring_size`, so that a round has one primary on each position.
size_t get_ring_position(GroupId group, size_t ring_size) {
  if (ring_size < kMinSpreadRingSize) return group % ring_size;
  size_t step = ring_size * 382 / 1000;  // The golden section.
  while (std::gcd(step, ring_size) != 1) ++step;
  return group * step % ring_size;
}

// Otherwise slow targets keep their replicas, because redundancy matters more than speed.
bool can_avoid_slow_targets(const ClusterMap& map) {
  std::set<std::string_view> hosts;
  for (const auto& [id, target] : map.targets) {
    if (!target.is_out() && !target.is_draining() && !counts_as_failed(target))
      hosts.insert(target.host());
  }
  return hosts.size() >= kReplicaCount;
}

// Works on indexes into `nodes_`.
class TargetPlanner {
 public:
  TargetPlanner(const ClusterMap& map, const SpaceTable& space,
                const std::set<TargetId>& pinned_targets)
      : map_(map) {
    std::set<size_t> eligible_hosts;
    std::set<ServerId> eligible_servers;
    std::map<std::string_view, size_t> host_indexes;
    std::map<TargetId, size_t> node_indexes;
    const bool avoids_slow_targets = can_avoid_slow_targets(map);
    for (const auto& [id, target] : map.targets) {
      const bool is_eligible = !target.is_out() && !target.is_draining() &&
                               !(counts_as_failed(target) && avoids_slow_targets);
      node_indexes[id] = nodes_.size();
      nodes_.push_back(
          {.id = id,
           .host = host_indexes.try_emplace(target.host(), host_indexes.size()).first->second,
           .is_eligible = is_eligible,
           .is_available = is_eligible && target.is_up()});
      if (is_eligible) {
        eligible_hosts.insert(nodes_.back().host);
        eligible_servers.insert(get_server_id(id));
      }
      const auto entry = space.find(id);
      spaces_.push_back(entry != space.end() ? &entry->second : nullptr);
    }
    group_size_ = get_group_size(eligible_hosts.size(), eligible_servers.size());
    for (const auto& [id, target] : map.targets)
      weights_.push_back(static_cast<double>(target.weight()));
    if (!weights_.empty())
      std::ranges::replace(weights_, 0, std::max(std::ranges::max(weights_), 1.0));
    in_sync_groups_.resize(nodes_.size());
    copy_counts_.resize(nodes_.size());
    groups_.resize(map.groups.size());
    for (const auto& [id, group] : map.groups) {
      for (const wire::Member& member : group.in_sync()) {
        if (has_same_disk(map, member))
          in_sync_groups_[node_indexes.at(member.target())].insert(id);
      }
      for (const TargetId target : group.targets()) add_replica(id, node_indexes.at(target));
      if (is_pinned(map, group, pinned_targets)) pinned_groups_.insert(id);
      const size_t present_count = std::ranges::count_if(
          group.in_sync(), [&](const wire::Member& member) { return has_same_disk(map, member); });
      is_disk_awaited_ |= present_count < get_witness_quorum(group);
    }
  }

  TargetPlan make_plan(uint32_t group_count) {
    // Mounting an awaited disk would hide the new replicas in the directory at its path.
    if (!is_disk_awaited_) create_groups(group_count);
    replace_replicas();
    for (const auto& [id, group] : map_.groups) add_partner_if_stalled(group);
    for (size_t node = 0; node < nodes_.size() && !is_disk_awaited_; ++node) evacuate_if_full(node);
    // A target that is down returns or is replaced soon, and moves made now would be undone.
    if (!is_disk_awaited_ &&
        std::ranges::all_of(nodes_, [](auto& n) { return n.is_available == n.is_eligible; })) {
      balance_groups();
    }
    TargetPlan plan;
    for (GroupId group = 0; group < groups_.size(); ++group) {
      Targets targets;
      for (const size_t node : groups_[group]) targets.push_back(nodes_[node].id);
      if (is_new(group) || !std::ranges::equal(targets, map_.groups.at(group).targets())) {
        plan[group] = std::move(targets);
      }
    }
    return plan;
  }

 private:
  using Loads = std::set<std::pair<double, size_t>>;  // Each with its node.

  static constexpr size_t kNoNode = SIZE_MAX;

  void add_replica(GroupId group, size_t node) {
    for (const size_t peer : groups_[group]) {
      ++nodes_[node].shared_group_counts[peer];
      ++nodes_[peer].shared_group_counts[node];
    }
    groups_[group].push_back(node);
    nodes_[node].groups.push_back(group);
    if (needs_copy(group, node)) ++copy_counts_[node];
    if (has_active_copy(group, node)) ++active_copy_count_;
  }

  void remove_replica(GroupId group, size_t node) {
    std::erase(groups_[group], node);
    std::erase(nodes_[node].groups, group);
    for (const size_t peer : groups_[group]) {
      if (--nodes_[node].shared_group_counts[peer] > 0) {
        --nodes_[peer].shared_group_counts[node];
      } else {
        nodes_[node].shared_group_counts.erase(peer);
        nodes_[peer].shared_group_counts.erase(node);
      }
    }
    if (needs_copy(group, node)) --copy_counts_[node];
    if (has_active_copy(group, node)) --active_copy_count_;
  }

  void move_replica(GroupId group, size_t source, size_t destination) {
    remove_replica(group, source);
    add_replica(group, destination);
  }

  // Returns the replicas per unit of capacity that `node` has with `added_count` more.
  [[nodiscard]] double get_load(size_t node, double added_count) const {
    return (static_cast<double>(nodes_[node].groups.size()) + added_count) / weights_[node];
  }

  [[nodiscard]] bool is_new(GroupId group) const { return group >= map_.groups.size(); }

  [[nodiscard]] bool needs_copy(GroupId group, size_t node) const {
    return !is_new(group) && !in_sync_groups_[node].contains(group);
  }

  // A group without a primary copies nothing, and must not delay the others.
  [[nodiscard]] bool has_active_copy(GroupId group, size_t node) const {
    return needs_copy(group, node) && map_.groups.at(group).lease_epoch() != 0;
  }

  [[nodiscard]] bool is_full(size_t node) const {
    return spaces_[node] != nullptr && !spaces_[node]->is_above(Limit::kReplicas);
  }

  // True if `node` stays far from full with one more replica and those that it is receiving. Each
  // counts with the mean size on `source`, which includes fragments and is therefore rather high.
  [[nodiscard]] bool has_space_for_replica(size_t node, size_t source) const {
    // A new manager waits for the reports of the targets that have ever sent one.
    if (spaces_[node] == nullptr || spaces_[source] == nullptr)
      return get_target(node).weight() == 0;
    const uint64_t replica_bytes =
        spaces_[source]->stored_bytes / std::max<size_t>(in_sync_groups_[source].size(), 1);
    return spaces_[node]->get_bytes_above(Limit::kBalancing) >
           (copy_counts_[node] + 1) * replica_bytes;
  }

  // True if `node` may hold the group once the replica on `replaced` is gone.
  [[nodiscard]] bool can_hold(GroupId group, size_t node, size_t replaced = kNoNode) const {
    return nodes_[node].is_available &&
           std::ranges::none_of(groups_[group],
                                [&](size_t member) {
                                  return member != replaced &&
                                         nodes_[member].host == nodes_[node].host;
                                }) &&
           !pinned_groups_.contains(group);
  }

  // Rates the peer connections that `node` would add by replacing `replaced`. Lower is better.
  [[nodiscard]] size_t get_peer_cost(GroupId group, size_t node, size_t replaced) const {
    size_t cost = 0;
    for (const size_t peer : groups_[group]) {
      if (peer == replaced || nodes_[node].shared_group_counts.contains(peer)) continue;
      cost += 1 + std::max(nodes_[node].shared_group_counts.size(),
                           nodes_[peer].shared_group_counts.size());
    }
    return cost;
  }

  // `is_optional`: the group may stay as it is, so only a node with space qualifies.
  [[nodiscard]] std::optional<size_t> choose_holder(
      GroupId group, size_t replaced, bool is_optional = false,
      std::optional<size_t> excluded_host = {}) const {
    std::optional<std::tuple<bool, double, size_t, size_t>> best;
    const size_t source = replaced != kNoNode ? replaced : groups_[group].front();
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (best && std::pair(is_full(node), get_load(node, 1)) >
                      std::pair(std::get<0>(*best), std::get<1>(*best))) {
        continue;
      }
      if (!can_hold(group, node, replaced) || nodes_[node].host == excluded_host) continue;
      if (is_optional &&
          (is_full(node) || (needs_copy(group, node) && !has_space_for_replica(node, source)))) {
        continue;
      }
      const std::tuple rank{is_full(node), get_load(node, 1), get_peer_cost(group, node, replaced),
                            node};
      if (!best || rank < *best) best = rank;
    }
    if (!best) return std::nullopt;
    return std::get<3>(*best);
  }

  [[nodiscard]] const wire::Target& get_target(size_t node) const {
    return map_.targets.at(nodes_[node].id);
  }

  // A group with a single copy does not serve, so it may use a draining target for the second.
  [[nodiscard]] std::optional<size_t> choose_draining_holder(GroupId group) const {
    std::set<size_t> hosts;
    for (const size_t member : groups_[group]) {
      if (!get_target(member).is_out()) hosts.insert(nodes_[member].host);
    }
    return hosts.size() < 2 ? choose_up_target(hosts) : std::nullopt;
  }

  // Returns the least loaded target that is up and not out, whether or not it is eligible.
  [[nodiscard]] std::optional<size_t> choose_up_target(
      const std::set<size_t>& excluded_hosts) const {
    std::optional<size_t> best;
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (!get_target(node).is_up() || get_target(node).is_out() ||
          excluded_hosts.contains(nodes_[node].host))
        continue;
      if (!best || get_load(node, 1) < get_load(*best, 1)) best = node;
    }
    return best;
  }

  // Returns the available nodes, with those of one host far apart, or nothing below three hosts.
  [[nodiscard]] std::vector<size_t> make_ring() const {
    std::map<size_t, std::vector<size_t>> nodes_by_host;
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].is_available) nodes_by_host[nodes_[node].host].push_back(node);
    }
    if (nodes_by_host.size() < kReplicaCount) return {};
    std::multimap<double, size_t> nodes_by_position;
    for (const auto& [host, members] : nodes_by_host) {
      for (size_t index = 0; index < members.size(); ++index) {
        nodes_by_position.emplace((index + 0.5) / members.size(), members[index]);
      }
    }
    std::vector<size_t> ring;
    for (const auto& [position, node] : nodes_by_position) ring.push_back(node);
    return ring;
  }

  // In each round over the ring all groups use the same offsets, so the load is even.
  void create_groups(uint32_t group_count) {
    if (groups_.size() >= group_count) return;
    const std::vector<size_t> ring = make_ring();
    if (ring.empty()) return;
    std::vector<size_t> offsets;
    for (size_t distance = 1; distance <= kRingRadius && 2 * distance <= ring.size(); ++distance) {
      offsets.push_back(distance);
      if (2 * distance < ring.size()) offsets.push_back(ring.size() - distance);
    }
    for (GroupId group = groups_.size(); group < group_count; ++group) {
      groups_.emplace_back();
      const size_t position = get_ring_position(group, ring.size());
      add_replica(group, ring[position]);
      const size_t round = group / ring.size();
      const size_t step = 1 + (2 + round / offsets.size()) % (offsets.size() - 1);
      const auto& nearby_indexes = kNearbyOffsetIndexes[round % kNearbyOffsetIndexes.size()];
      for (size_t backup = 0; backup + 1 < group_size_; ++backup) {
        const size_t first_index = ring.size() >= kMinSparseRingSize
                                       ? nearby_indexes[backup % nearby_indexes.size()]
                                       : round + backup * step;
        std::optional<size_t> holder;
        for (size_t attempt = 0; attempt < offsets.size() && !holder; ++attempt) {
          const size_t offset = offsets[(first_index + attempt) % offsets.size()];
          const size_t node = ring[(position + offset) % ring.size()];
          if (can_hold(group, node)) holder = node;
        }
        if (!holder) holder = choose_holder(group, kNoNode);
        if (holder) add_replica(group, *holder);
      }
    }
  }

  // Also separates replicas whose targets have come to share a host.
  void replace_replicas() {
    size_t replacement_count = 0;
    for (GroupId group = 0; group < groups_.size(); ++group) {
      if (replacement_count >= kMaxReplacementCount) return;
      if (pinned_groups_.contains(group)) continue;
      for (const size_t node : std::vector(groups_[group])) {
        const auto same_host_count = std::ranges::count_if(
            groups_[group], [&](size_t other) { return nodes_[other].host == nodes_[node].host; });
        if (nodes_[node].is_eligible && same_host_count == 1) continue;
        if (groups_[group].size() > group_size_) {
          remove_replica(group, node);
        } else {
          std::optional<size_t> holder = choose_holder(group, node);
          if (!holder && get_target(node).is_out()) holder = choose_draining_holder(group);
          if (!holder) continue;
          move_replica(group, node, *holder);
        }
        ++replacement_count;
      }
    }
  }

  // A primary whose holders in other failure domains are all down cannot commit, so one of them is
  // replaced without the replacement timeout. It stays in the in-sync set, and may return, until
  // the copy is complete.
  void add_partner_if_stalled(const wire::Group& group) {
    if (pinned_groups_.contains(group.id())) return;
    const auto is_up = [this](TargetId target) { return map_.targets.at(target).is_up(); };
    std::set<TargetId> holders = list_holders(group);
    for (const size_t node : groups_[group.id()]) holders.insert(nodes_[node].id);
    std::erase_if(holders, std::not_fn(is_up));
    const bool has_source = std::ranges::any_of(
        group.in_sync(), [&](const wire::Member& member) { return map_.is_running(member); });
    if (!has_source || can_commit_on(map_, holders)) return;
    const size_t source_host = std::ranges::find(nodes_, *holders.begin(), &PlannedNode::id)->host;
    for (const size_t node : groups_[group.id()]) {
      if (get_target(node).is_up()) continue;
      const auto holder = choose_holder(group.id(), node, /*is_optional=*/false, source_host);
      if (holder) return move_replica(group.id(), node, *holder);
    }
    // No eligible target is up, so a draining one qualifies. replace_replicas() would use it only
    // once the others are out, which a manager in a minority never decides (L11).
    for (const size_t node : groups_[group.id()]) {
      if (get_target(node).is_up()) continue;
      std::set<size_t> hosts{source_host};
      for (const size_t member : groups_[group.id()]) {
        if (member != node) hosts.insert(nodes_[member].host);
      }
      const auto holder = choose_up_target(hosts);
      if (holder) return move_replica(group.id(), node, *holder);
    }
  }

  // Also cancels the copies to `node`, which cannot finish.
  void evacuate_if_full(size_t node) {
    if (!nodes_[node].is_available || !is_full(node)) return;
    size_t leaving_count = std::ranges::count_if(in_sync_groups_[node], [&](GroupId group) {
      return std::ranges::count(groups_[group], node) == 0;
    });
    for (const GroupId group : std::vector(nodes_[node].groups)) {
      const bool is_in_sync = in_sync_groups_[node].contains(group);
      if (is_in_sync && leaving_count * kEvacuationDivisor >= in_sync_groups_[node].size())
        continue;
      if (const auto holder = choose_holder(group, node, /*is_optional=*/true)) {
        move_replica(group, node, *holder);
        if (is_in_sync) ++leaving_count;
      }
    }
  }

  void balance_groups() {
    const size_t available_count = std::ranges::count(nodes_, true, &PlannedNode::is_available);
    max_copy_count_ = std::min(kMaxCopyCount, kMaxCopiesPerTarget * available_count);
    cancel_copies();
    extend_groups();
    while (move_replicas()) cancel_copies();
    // Further moves would undo the handovers.
    if (!can_start_copy()) return;
    balance_primaries(nodes_, pinned_groups_, map_.groups.empty() ? SIZE_MAX : kMaxHandoverCount,
                      groups_);
  }

  [[nodiscard]] bool can_start_copy() const { return active_copy_count_ < max_copy_count_; }

  void extend_groups() {
    for (GroupId group = 0; group < groups_.size(); ++group) {
      while (groups_[group].size() < group_size_ && can_start_copy()) {
        const auto holder = choose_holder(group, kNoNode, /*is_optional=*/true);
        if (!holder) break;
        add_replica(group, *holder);
      }
    }
  }

  // Gives the replicas that are still being copied back to nodes that have them, unless that makes
  // the loads less even.
  void cancel_copies() {
    for (bool is_changed = true; std::exchange(is_changed, false);) {
      for (size_t node = 0; node < nodes_.size(); ++node) {
        for (const GroupId group : in_sync_groups_[node]) is_changed |= cancel_copy(group, node);
      }
    }
  }

  bool cancel_copy(GroupId group, size_t node) {
    const auto receiver = std::ranges::find_if(groups_[group], [&](size_t member) {
      return can_hold(group, node, member) && needs_copy(group, member) &&
             has_space_for_replica(node, node) && get_load(node, 0.5) <= get_load(member, -0.5);
    });
    if (receiver == groups_[group].end()) return false;
    move_replica(group, *receiver, node);
    return true;
  }

  // Moves replicas to the least loaded nodes that can take one from a more loaded node. Returns
  // true if it has moved any.
  bool move_replicas() {
    Loads sources;
    Loads destinations;
    const auto insert_loads = [&](size_t node) {
      sources.emplace(get_load(node, -kMoveThreshold), node);
      destinations.emplace(get_load(node, kMoveThreshold), node);
    };
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].is_available) insert_loads(node);
    }
    bool has_moved = false;
    while (!destinations.empty() && can_start_copy()) {
      const size_t destination = destinations.extract(destinations.begin()).value().second;
      const auto replica = choose_moved_replica(sources, destination);
      if (!replica) continue;
      const auto [group, source] = *replica;
      for (const size_t node : {source, destination}) {
        sources.erase({get_load(node, -kMoveThreshold), node});
        destinations.erase({get_load(node, kMoveThreshold), node});
      }
      move_replica(group, source, destination);
      for (const size_t node : {source, destination}) insert_loads(node);
      has_moved = true;
    }
    return has_moved;
  }

  // Returns a group and its holder, among the most loaded `sources` that can give one.
  [[nodiscard]] std::optional<std::pair<GroupId, size_t>> choose_moved_replica(
      const Loads& sources, size_t destination) const {
    double min_source_load = get_load(destination, kMoveThreshold);
    if (sources.rbegin()->first < min_source_load) return std::nullopt;
    // Only their groups can have a member with which `destination` is connected already.
    std::vector<bool> is_near(nodes_.size());
    for (const auto& [peer, count] : nodes_[destination].shared_group_counts) {
      for (const auto& entry : nodes_[peer].shared_group_counts) is_near[entry.first] = true;
    }
    std::optional<std::pair<GroupId, size_t>> best;
    size_t best_cost = SIZE_MAX;
    size_t source_count = 0;
    for (auto it = sources.rbegin(); it != sources.rend() && it->first >= min_source_load; ++it) {
      const size_t source = it->second;
      if (best && ++source_count > kMaxDistantSourceCount && !is_near[source]) continue;
      if (!has_space_for_replica(destination, source)) continue;
      for (const GroupId group : nodes_[source].groups) {
        if (!can_hold(group, destination, source)) continue;
        // On a tie a backup moves, which clients do not notice.
        const size_t cost =
            2 * get_peer_cost(group, destination, source) + (groups_[group][0] == source ? 1 : 0);
        if (cost < best_cost) best = {group, source};
        best_cost = std::min(best_cost, cost);
        min_source_load = it->first;
      }
    }
    return best;
  }

  const ClusterMap& map_;
  std::vector<PlannedNode> nodes_;
  std::vector<double> weights_;             // By node. An unknown capacity counts as the largest.
  std::vector<const TargetSpace*> spaces_;  // By node. Null without a report.
  std::vector<std::set<GroupId>> in_sync_groups_;  // By node.
  std::vector<size_t> copy_counts_;                // By node: the replicas that it is receiving.
  std::vector<PlannedGroup> groups_;
  std::set<GroupId> pinned_groups_;
  size_t group_size_ = 0;
  size_t active_copy_count_ = 0;
  size_t max_copy_count_ = 0;
  bool is_disk_awaited_ = false;  // Some group cannot recover from the present disks (R6).
};

}  // namespace

TargetPlan plan_targets(const ClusterMap& map, uint32_t group_count, const SpaceTable& space,
                        const std::set<TargetId>& pinned_targets) {
  return TargetPlanner(map, space, pinned_targets).make_plan(group_count);
}

bool is_pinned(const ClusterMap& map, const wire::Group& group,
               const std::set<TargetId>& pinned_targets) {
  return std::ranges::any_of(group.targets(),
                             [&](TargetId id) { return pinned_targets.contains(id); }) &&
         std::ranges::none_of(group.targets(),
                              [&](TargetId id) { return map.targets.at(id).is_out(); });
}

void remove_stale_changes(const ClusterMap& map, Revision planned_revision,
                          const std::set<TargetId>& changed_targets,
                          const std::set<TargetId>& pinned_targets, TargetPlan& plan) {
  const auto has_changed = [&](TargetId id) { return changed_targets.contains(id); };
  if (!changed_targets.empty()) plan.erase(plan.lower_bound(map.groups.size()), plan.end());
  std::erase_if(plan, [&](const auto& entry) {
    if (entry.first >= map.groups.size()) return false;
    const wire::Group& group = map.groups.at(entry.first);
    return group.epoch() > planned_revision || is_pinned(map, group, pinned_targets) ||
           std::ranges::any_of(list_holders(group), has_changed) ||
           std::ranges::any_of(entry.second, has_changed);
  });
}

}  // namespace seamfs
