#pragma once

#include <map>
#include <vector>

#include "shared/common/types.h"

// The working state of plan_targets(). A node is identified by its index in the list of nodes.
namespace seamfs {

struct PlannedNode {
  TargetId id = 0;
  size_t host = 0;
  bool is_eligible = false;   // May keep its replicas.
  bool is_available = false;  // May receive replicas.
  std::vector<GroupId> groups;
  std::map<size_t, int> shared_group_counts;  // By the index of the peer.
};

// The nodes that hold one group. The first is the preferred primary.
using PlannedGroup = std::vector<size_t>;

}  // namespace seamfs
