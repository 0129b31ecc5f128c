#pragma once

#include <set>
#include <vector>

#include "shared/cluster/cluster_map.h"

namespace seamfs {

// The manager's decisions about the copies on targets that are no longer holders (D8). Such a copy
// may be deleted once the primary has read all of its own and knows of no damage. While it does
// know of damage, or lacks bytes of that copy, the copy's target is a holder again, so that repair
// can use it.
class SurplusCopyTracker {
 public:
  // Returns the groups that `report` changes. `revision` is that of the change.
  std::vector<wire::Group> handle_report(const ClusterMap& map, TargetId sender,
                                         const wire::GroupReport& report, Revision revision);

 private:
  std::set<GroupId> damaged_groups_;  // According to the last report of each primary.
};

}  // namespace seamfs
