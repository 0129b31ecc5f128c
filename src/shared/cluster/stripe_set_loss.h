#pragma once

#include <algorithm>

#include "shared/cluster/cluster_map.h"

namespace seamfs {

// A stripe survives the loss of this many fragments from its acknowledgement on (S2).
inline constexpr uint32_t kAcknowledgedParityCount = 2;

// Returns the number of durable fragments at which a stripe may be acknowledged. It exceeds
// `parity_count`, so that a listing still shows the stripe after that many losses (S4).
constexpr uint32_t count_required_fragments(uint32_t data_count, uint32_t parity_count) {
  return std::max(data_count + std::min(parity_count, kAcknowledgedParityCount), parity_count + 1);
}

// True if the disks that were replaced or rolled back since the last repair of `set`, or are down
// and out, suffice to lose a stripe that was acknowledged and not yet complete.
bool may_have_lost_stripes(const ClusterMap& map, const wire::StripeSet& set);

// True if `target` has another disk than at the last repair of `member`'s set.
bool is_disk_replaced(const wire::StripeSet::Member& member, const wire::Target& target);

// True if the disks that were replaced or rolled back since the last repair of `set`, or are down
// and out, may have more fragments of some stripe than it has parity fragments.
bool has_more_losses_than_parity(const ClusterMap& map, const wire::StripeSet& set);

// The same, but all members that are down count too. A stripe may then have no fragment on
// any running member, so that no listing shows it.
bool may_hide_stripes(const ClusterMap& map, const wire::StripeSet& set);

uint32_t compute_host_checksum(const wire::Target& target);

// True if `target` is draining and down, and no operator has removed it. While it is a member of a
// set, it may have any fragment that the running members lack.
bool is_drain_interrupted(const wire::Target& target);

}  // namespace seamfs
