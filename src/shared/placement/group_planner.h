#pragma once

#include <optional>
#include <set>
#include <vector>

#include "shared/cluster/cluster_map.h"
#include "shared/placement/capacity.h"
#include "shared/protocol/control.pb.h"

// The manager's decisions about groups, as pure functions. `revision` is that of the map update
// that will carry the result.
namespace seamfs {

// Returns the groups that must change, given the targets in `map`: failover, replacement,
// draining and balancing. Creates groups up to `group_count` once three hosts are up. The
// manager calls it in the update that changes a target, and after in-sync changes. A group on one
// of `pinned_targets` keeps its targets unless one of them is out.
std::vector<wire::Group> plan_group_changes(const ClusterMap& map, uint32_t group_count,
                                            Revision revision, const SpaceTable& space = {},
                                            const std::set<TargetId>& pinned_targets = {});

// Returns the changed group, or nothing if the request is outdated or breaks a rule.
std::optional<wire::Group> apply_in_sync_request(const ClusterMap& map, TargetId sender,
                                                 const wire::InSyncRequest& request,
                                                 Revision revision);

}  // namespace seamfs
