#include "shared/placement/target_planner.h"

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <set>
#include <tuple>

#include "shared/cluster/performance.h"
#include "shared/placement/evidence.h"
#include "shared/placement/primary_balancer.h"

namespace seamfs {
namespace {

// New groups take their backups within this distance of the primary on a ring of the targets.
constexpr size_t kRingRadius = 4;
// On a ring of this size, they are within that distance of each other too. A target then exchanges
// heartbeats with 8 peers instead of 14.
constexpr size_t kMinSparseRingSize = 16;
// Indexes into the offsets +1, -1, +2, -2, +3, -3, +4, -4.
constexpr std::array<std::array<size_t, 2>, 8> kNearbyOffsetIndexes{
    {{0, 3}, {1, 4}, {5, 3}, {6, 4}, {3, 2}, {1, 0}, {4, 2}, {7, 1}}};
// A nearly full target gives up this fraction of its replicas at a time.
constexpr size_t kEvacuationDivisor = 4;
// A move must leave the destination below the source by half a replica, so that slightly different
// capacities cause none.
constexpr double kMoveThreshold = 0.75;

using Limit = TargetSpace::Limit;

bool is_demoted(const wire::Target& target) {
  return get_demotion_level(target) != DemotionLevel::kNone;
}

// Otherwise slow targets keep their replicas, because redundancy matters more than speed.
bool can_avoid_slow_targets(const ClusterMap& map) {
  std::set<std::string_view> hosts;
  for (const auto& [id, target] : map.targets) {
    if (!target.is_out() && !target.is_draining() && !is_demoted(target))
      hosts.insert(target.host());
  }
  return hosts.size() >= kReplicaCount;
}

// Works on indexes into `nodes_`.
class TargetPlanner {
 public:
  TargetPlanner(const ClusterMap& map, const SpaceTable& space) : map_(map), space_(space) {
    std::map<std::string_view, size_t> host_indexes;
    std::map<TargetId, size_t> node_indexes;
    const bool avoids_slow_targets = can_avoid_slow_targets(map);
    for (const auto& [id, target] : map.targets) {
      const bool is_eligible =
          !target.is_out() && !target.is_draining() && !(is_demoted(target) && avoids_slow_targets);
      node_indexes[id] = nodes_.size();
      nodes_.push_back(
          {.id = id,
           .host = host_indexes.try_emplace(target.host(), host_indexes.size()).first->second,
           .is_eligible = is_eligible,
           .is_available = is_eligible && target.is_up()});
    }
    for (const auto& [id, target] : map.targets)
      weights_.push_back(static_cast<double>(target.weight()));
    if (!weights_.empty())
      std::ranges::replace(weights_, 0, std::max(std::ranges::max(weights_), 1.0));
    in_sync_groups_.resize(nodes_.size());
    groups_.resize(map.groups.size());
    for (const auto& [id, group] : map.groups) {
      for (const TargetId target : group.targets()) add_replica(id, node_indexes.at(target));
      for (const wire::Member& member : group.in_sync()) {
        if (has_same_disk(map, member))
          in_sync_groups_[node_indexes.at(member.target())].insert(id);
      }
      const size_t present_count = std::ranges::count_if(
          group.in_sync(), [&](const wire::Member& member) { return has_same_disk(map, member); });
      is_disk_awaited_ |= present_count < get_witness_quorum(group);
    }
  }

  std::vector<Targets> plan(uint32_t group_count) {
    // Mounting an awaited disk would hide the new replicas in the directory at its path.
    if (!is_disk_awaited_) create_groups(group_count);
    replace_replicas();
    for (const auto& [id, group] : map_.groups) add_partner_if_stalled(group);
    for (size_t node = 0; node < nodes_.size() && !is_disk_awaited_; ++node) evacuate_if_full(node);
    // A target that is down returns or is replaced soon, and moves made now would be undone.
    if (!is_disk_awaited_ &&
        std::ranges::all_of(nodes_, [](auto& n) { return n.is_available == n.is_eligible; })) {
      while (cancel_one_copy() || move_one_replica()) {
      }
      balance_primaries(nodes_, groups_);
    }
    std::vector<Targets> result(groups_.size());
    for (GroupId group = 0; group < groups_.size(); ++group) {
      for (const size_t node : groups_[group]) result[group].push_back(nodes_[node].id);
    }
    return result;
  }

 private:
  static constexpr size_t kNoNode = SIZE_MAX;

  void add_replica(GroupId group, size_t node) {
    for (const size_t peer : groups_[group]) {
      ++nodes_[node].shared_group_counts[peer];
      ++nodes_[peer].shared_group_counts[node];
    }
    groups_[group].push_back(node);
    nodes_[node].groups.push_back(group);
  }

  void move_replica(GroupId group, size_t source, size_t destination) {
    std::erase(groups_[group], source);
    std::erase(nodes_[source].groups, group);
    for (const size_t peer : groups_[group]) {
      if (--nodes_[source].shared_group_counts[peer] > 0) {
        --nodes_[peer].shared_group_counts[source];
      } else {
        nodes_[source].shared_group_counts.erase(peer);
        nodes_[peer].shared_group_counts.erase(source);
      }
    }
    add_replica(group, destination);
  }

  // Returns the replicas per unit of capacity that `node` has with `added_count` more.
  [[nodiscard]] double get_load(size_t node, double added_count) const {
    return (static_cast<double>(nodes_[node].groups.size()) + added_count) / weights_[node];
  }

  [[nodiscard]] bool needs_copy(GroupId group, size_t node) const {
    return group < map_.groups.size() && !in_sync_groups_[node].contains(group);
  }

  [[nodiscard]] bool is_full(size_t node) const {
    const auto entry = space_.find(nodes_[node].id);
    return entry != space_.end() && !entry->second.is_above(Limit::kReplicas);
  }

  // True if `node` stays far from full with one more replica and those that it is receiving. Each
  // counts with the mean size on `source`, which includes fragments and is therefore rather high.
  [[nodiscard]] bool has_space_for_replica(size_t node, size_t source) const {
    const auto entry = space_.find(nodes_[node].id);
    const auto source_entry = space_.find(nodes_[source].id);
    // A new manager waits for the reports of the targets that have ever sent one.
    if (entry == space_.end() || source_entry == space_.end()) {
      return map_.targets.at(nodes_[node].id).weight() == 0;
    }
    const uint64_t replica_bytes =
        source_entry->second.stored_bytes / std::max<size_t>(in_sync_groups_[source].size(), 1);
    const uint64_t copy_count = std::ranges::count_if(
        nodes_[node].groups, [&](GroupId group) { return needs_copy(group, node); });
    return entry->second.get_bytes_above(Limit::kBalancing) > (copy_count + 1) * replica_bytes;
  }

  // True if `node` may hold the group once the replica on `replaced` is gone.
  [[nodiscard]] bool can_hold(GroupId group, size_t node, size_t replaced = kNoNode) const {
    return nodes_[node].is_available && std::ranges::none_of(groups_[group], [&](size_t member) {
             return member != replaced && nodes_[member].host == nodes_[node].host;
           });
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

  // `is_optional`: the replica may stay on `replaced`, so only a node with space qualifies.
  [[nodiscard]] std::optional<size_t> choose_holder(
      GroupId group, size_t replaced, bool is_optional = false,
      std::optional<size_t> excluded_host = {}) const {
    std::optional<std::tuple<bool, double, size_t, size_t>> best;
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (!can_hold(group, node, replaced) || nodes_[node].host == excluded_host) continue;
      if (is_optional &&
          (is_full(node) || (needs_copy(group, node) && !has_space_for_replica(node, replaced)))) {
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

  // In each round over the ring all groups use the same two offsets, so the load is even.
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
      add_replica(group, ring[group % ring.size()]);
      const size_t round = group / ring.size();
      const size_t step = 1 + (2 + round / offsets.size()) % (offsets.size() - 1);
      const auto first_indexes = ring.size() >= kMinSparseRingSize
                                     ? kNearbyOffsetIndexes[round % kNearbyOffsetIndexes.size()]
                                     : std::array{round, round + step};
      for (const size_t first_index : first_indexes) {
        std::optional<size_t> holder;
        for (size_t attempt = 0; attempt < offsets.size() && !holder; ++attempt) {
          const size_t offset = offsets[(first_index + attempt) % offsets.size()];
          const size_t node = ring[(group + offset) % ring.size()];
          if (can_hold(group, node)) holder = node;
        }
        add_replica(group, holder ? *holder : choose_holder(group, kNoNode).value());
      }
    }
  }

  // Also separates replicas whose targets have come to share a host.
  void replace_replicas() {
    for (GroupId group = 0; group < groups_.size(); ++group) {
      for (const size_t node : std::vector(groups_[group])) {
        const auto same_host_count = std::ranges::count_if(
            groups_[group], [&](size_t other) { return nodes_[other].host == nodes_[node].host; });
        if (nodes_[node].is_eligible && same_host_count == 1) continue;
        std::optional<size_t> holder = choose_holder(group, node);
        if (!holder && get_target(node).is_out()) holder = choose_draining_holder(group);
        if (holder) move_replica(group, node, *holder);
      }
    }
  }

  // A primary whose holders in other failure domains are all down cannot commit, so one of them is
  // replaced without the replacement timeout. It stays in the in-sync set, and may return, until
  // the copy is complete.
  void add_partner_if_stalled(const wire::Group& group) {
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

  // Returns the available nodes, by their load with `added_count` more replicas.
  [[nodiscard]] std::vector<std::pair<double, size_t>> list_loads(double added_count) const {
    std::vector<std::pair<double, size_t>> loads;
    for (size_t node = 0; node < nodes_.size(); ++node) {
      if (nodes_[node].is_available) loads.emplace_back(get_load(node, added_count), node);
    }
    std::ranges::sort(loads);
    return loads;
  }

  // Gives a replica that is still being copied back to a node that has it, unless that makes the
  // loads less even.
  bool cancel_one_copy() {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      for (const GroupId group : in_sync_groups_[node]) {
        for (const size_t receiver : groups_[group]) {
          if (needs_copy(group, receiver) && can_hold(group, node, receiver) &&
              has_space_for_replica(node, node) &&
              get_load(node, 0.5) <= get_load(receiver, -0.5)) {
            move_replica(group, receiver, node);
            return true;
          }
        }
      }
    }
    return false;
  }

  // Moves a replica to the least loaded node that can take one from a more loaded node.
  bool move_one_replica() {
    const auto sources = list_loads(-kMoveThreshold);
    for (const auto& [destination_load, destination] : list_loads(kMoveThreshold)) {
      std::optional<std::tuple<size_t, GroupId, size_t>> best;
      double min_source_load = destination_load;
      for (auto it = sources.rbegin(); it != sources.rend() && it->first >= min_source_load; ++it) {
        const size_t source = it->second;
        if (!has_space_for_replica(destination, source)) continue;
        for (const GroupId group : nodes_[source].groups) {
          if (!can_hold(group, destination, source)) continue;
          // On a tie a backup moves, which clients do not notice.
          const size_t cost =
              2 * get_peer_cost(group, destination, source) + (groups_[group][0] == source ? 1 : 0);
          if (!best || cost < std::get<0>(*best)) best = {cost, group, source};
          min_source_load = it->first;
        }
      }
      if (best) {
        move_replica(std::get<1>(*best), std::get<2>(*best), destination);
        return true;
      }
    }
    return false;
  }

  const ClusterMap& map_;
  const SpaceTable& space_;
  std::vector<PlannedNode> nodes_;
  std::vector<double> weights_;  // By node. An unknown capacity counts as the largest.
  std::vector<std::set<GroupId>> in_sync_groups_;  // By node.
  std::vector<PlannedGroup> groups_;
  bool is_disk_awaited_ = false;  // Some group cannot recover from the present disks (R6).
};

}  // namespace

std::vector<Targets> plan_targets(const ClusterMap& map, uint32_t group_count,
                                  const SpaceTable& space) {
  return TargetPlanner(map, space).plan(group_count);
}

}  // namespace seamfs
