#pragma once

#include <vector>

#include "shared/cluster/cluster_map.h"
#include "shared/placement/capacity.h"

namespace seamfs {

// The targets that should hold one group. The first is the preferred primary.
using Targets = std::vector<TargetId>;

// Returns the targets of the groups in `map`, followed by those of new groups up to
// `group_count` if three hosts are up. Replaces targets that are out, slow or draining, and
// relieves nearly full ones. Distributes replicas by capacity, and preferred primaries evenly, with
// few moves. Applying the result and calling it again changes nothing.
std::vector<Targets> plan_targets(const ClusterMap& map, uint32_t group_count,
                                  const SpaceTable& space = {});

}  // namespace seamfs
