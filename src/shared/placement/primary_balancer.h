#pragma once

#include "shared/placement/plan.h"

namespace seamfs {

// Reorders the nodes of each group to even out the counts of preferred primaries.
void balance_primaries(const std::vector<PlannedNode>& nodes, std::vector<PlannedGroup>& groups);

}  // namespace seamfs
