#pragma once

#include <set>

#include "shared/placement/plan.h"

namespace seamfs {

// Reorders the nodes of each group, except `pinned_groups`, to even out the counts of preferred
// primaries. Stops after about `max_handover_count` changes.
void balance_primaries(const std::vector<PlannedNode>& nodes,
                       const std::set<GroupId>& pinned_groups, size_t max_handover_count,
                       std::vector<PlannedGroup>& groups);

}  // namespace seamfs
