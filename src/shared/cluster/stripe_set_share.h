#pragma once

#include "shared/cluster/cluster_map.h"

namespace seamfs {

// Returns the share of its members' capacity for maintenance that `set` may use, at most 1. A set
// under repair divides them with the others that are, in proportion to their leaving members. Any
// other set divides them with all that overlap it.
double compute_set_share(const ClusterMap& map, const wire::StripeSet& set);

}  // namespace seamfs
