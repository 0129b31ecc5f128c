#pragma once

#include "shared/cluster/cluster_map.h"

namespace seamfs {

// True if `target` has another disk than at the last repair of `member`'s set.
bool is_disk_replaced(const wire::StripeSet::Member& member, const wire::Target& target);

// True if more failure domains have had a disk replaced or become out since the last repair of
// `set` than some of its stripes have parity fragments.
bool has_more_losses_than_parity(const ClusterMap& map, const wire::StripeSet& set);

}  // namespace seamfs
