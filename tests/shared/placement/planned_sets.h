#pragma once

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "shared/placement/plan_all_groups.h"
#include "shared/placement/stripe_set_planner.h"

namespace seamfs {

inline constexpr uint64_t kDiskBytes = 1000 * kGiB;

// Servers with one disk each, and the decisions of both planners about them.
struct PlannedSets {
  explicit PlannedSets(uint32_t server_count) : group_count(std::max(48U, 8 * server_count)) {
    while (map.targets.size() < server_count) add_server();
    apply_plans();
  }

  // Server i is in rack i % rack_count, or with 0 racks a failure domain. There are no groups.
  PlannedSets(uint32_t server_count, uint32_t rack_count, uint32_t disk_count) : group_count(0) {
    for (ServerId server = 0; server < server_count; ++server) {
      for (uint32_t disk = 0; disk < disk_count; ++disk) {
        add_target(make_target_id(server, disk), rack_count != 0 ? server % rack_count : server);
      }
    }
    apply_plans();
  }

  void add_server(uint64_t capacity_bytes = kDiskBytes) {
    const auto id = static_cast<TargetId>(map.targets.size());
    add_target(id, id, capacity_bytes);
  }

  void add_target(TargetId id, uint32_t domain, uint64_t capacity_bytes = kDiskBytes) {
    wire::Target& target = map.targets[id];
    target.set_id(id);
    target.set_host(std::to_string(domain));
    target.set_address(fmt::format("server-{}:7410", get_server_id(id)));
    target.set_incarnation(1);
    target.set_is_up(true);
    target.set_weight(capacity_bytes / kMiB);
    space[id] = {capacity_bytes, 0, capacity_bytes};
  }

  void mark_out(TargetId id) {
    map.targets.at(id).set_is_up(false);
    map.targets.at(id).set_is_out(true);
  }

  void fill_disk(TargetId id, uint64_t percent) {
    TargetSpace& disk = space.at(id);
    disk.stored_bytes = disk.capacity_bytes / 100 * percent;
    disk.available_bytes = disk.capacity_bytes - disk.stored_bytes;
  }
  void fill_disks(uint64_t percent) {
    for (const auto& [id, target] : map.targets) fill_disk(id, percent);
  }

  // Returns the number of groups and sets that changed.
  size_t apply_plans() {
    const auto groups = plan_all_groups(map, group_count, ++map.revision, space);
    for (const wire::Group& group : groups) map.groups[group.id()] = group;
    const auto sets = plan_stripe_sets(map, options, map.revision, space);
    for (const wire::StripeSet& set : sets) map.stripe_sets[set.id()] = set;
    return groups.size() + sets.size();
  }

  [[nodiscard]] size_t count_replicas(TargetId id) const {
    return std::ranges::count_if(map.groups, [id](const auto& entry) {
      return std::ranges::count(entry.second.targets(), id) > 0;
    });
  }
  // Returns the share of the stripes of `server` that its busiest other server is in a set of.
  [[nodiscard]] double compute_busiest_share(ServerId server) const {
    std::map<ServerId, double> counts;
    for (const auto& [id, set] : map.stripe_sets) {
      std::multiset<ServerId> servers;
      for (const auto& member : set.members()) servers.insert(get_server_id(member.target()));
      if (set.is_retired()) continue;
      for (const ServerId other : std::set(servers.begin(), servers.end())) {
        counts[other] += static_cast<double>(servers.count(server));
      }
    }
    const double total_count = counts.extract(server).mapped();
    return std::ranges::max(std::views::values(counts)) / total_count;
  }
  [[nodiscard]] const wire::StripeSet& get_newest_set() const {
    return map.stripe_sets.rbegin()->second;
  }

  uint32_t group_count;
  StripeOptions options{.is_enabled = true};
  ClusterMap map;
  SpaceTable space;
};

}  // namespace seamfs
