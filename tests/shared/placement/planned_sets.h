#pragma once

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

  void add_server(uint64_t capacity_bytes = kDiskBytes) {
    const auto id = static_cast<TargetId>(map.targets.size());
    wire::Target& target = map.targets[id];
    target.set_id(id);
    target.set_host(std::to_string(id));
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
  [[nodiscard]] const wire::StripeSet& get_newest_set() const {
    return map.stripe_sets.rbegin()->second;
  }

  uint32_t group_count;
  StripeOptions options{.is_enabled = true};
  ClusterMap map;
  SpaceTable space;
};

}  // namespace seamfs
