#pragma once

#include <vector>

#include "shared/cluster/cluster_map.h"

namespace seamfs {

// The targets that should hold one group. The first is the preferred primary.
using Targets = std::vector<TargetId>;

// Returns the targets of the groups in `map`, followed by those of new groups up to
// `group_count` if three hosts are up. Replaces targets that are out, slow or draining, and evens
// out replicas and preferred primaries with few moves. Applying the result and calling it again
// changes nothing.
std::vector<Targets> plan_targets(const ClusterMap& map, uint32_t group_count);

}  // namespace seamfs
