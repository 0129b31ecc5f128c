#pragma once

#include <optional>
#include <vector>

#include "shared/cluster/cluster_map.h"
#include "shared/placement/target_planner.h"
#include "shared/protocol/control.pb.h"

// The manager's decisions about groups, as pure functions. `revision` is that of the map update
// that will carry the result.
namespace seamfs {

// Returns the groups that must change: those of `plan`, which is valid for `map`, and those of
// `checked_groups` that need another primary. The manager checks all groups in the update that
// changes a target, and a group in the update that changes its in-sync set.
std::vector<wire::Group> plan_group_changes(const ClusterMap& map, const TargetPlan& plan,
                                            RangeSet checked_groups, Revision revision);

// Returns the changed group, or nothing if the request is outdated or breaks a rule.
std::optional<wire::Group> apply_in_sync_request(const ClusterMap& map, TargetId sender,
                                                 const wire::InSyncRequest& request,
                                                 Revision revision);

}  // namespace seamfs
