#pragma once

#include "shared/placement/group_planner.h"

namespace seamfs {

// Returns the changes of a manager whose plan takes no time.
inline std::vector<wire::Group> plan_all_groups(const ClusterMap& map, uint32_t group_count,
                                                Revision revision, const SpaceTable& space = {}) {
  return plan_group_changes(map, plan_targets(map, group_count, space),
                            RangeSet({0, map.groups.size()}), revision);
}

}  // namespace seamfs
