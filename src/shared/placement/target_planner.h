#pragma once

#include <map>
#include <set>
#include <vector>

#include "shared/cluster/cluster_map.h"
#include "shared/placement/capacity.h"

namespace seamfs {

// The targets that should hold one group. The first is the preferred primary.
using Targets = std::vector<TargetId>;
// The groups whose targets should change, and the new groups.
using TargetPlan = std::map<GroupId, Targets>;

// Balancing and the growth of groups start no copy while this many are in progress: so many for
// each available target, up to the second value.
inline constexpr size_t kMaxCopiesPerTarget = 8;
inline constexpr size_t kMaxCopyCount = 256;

// Creates groups up to `group_count` if three hosts are up. Replaces targets that are out, slow or
// draining, and relieves nearly full ones. Extends groups to get_group_size(). Distributes replicas
// by capacity, and preferred primaries evenly, with few moves. A plan is one bounded step, so the
// caller plans again after it and after each completed copy, until the result is empty.
TargetPlan plan_targets(const ClusterMap& map, uint32_t group_count, const SpaceTable& space = {},
                        const std::set<TargetId>& pinned_targets = {});

// True if the group must keep its targets: one of them is pinned, and none is out.
bool is_pinned(const ClusterMap& map, const wire::Group& group,
               const std::set<TargetId>& pinned_targets);

// Removes from a plan for the map of `planned_revision` the groups that have changed since, are
// pinned now, or have one of `changed_targets` before or after the plan. The rest has the same
// effect as if it had preceded those changes. New groups are removed together.
void remove_stale_changes(const ClusterMap& map, Revision planned_revision,
                          const std::set<TargetId>& changed_targets,
                          const std::set<TargetId>& pinned_targets, TargetPlan& plan);

}  // namespace seamfs
