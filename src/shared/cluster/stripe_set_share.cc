#include "shared/cluster/stripe_set_share.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace seamfs {

double compute_set_share(const ClusterMap& map, const wire::StripeSet& set) {
  if (set.overlap_count() <= 1) return 1;
  if (set.repaired_epoch() == set.epoch()) return 1.0 / set.overlap_count();
  absl::flat_hash_set<TargetId> targets;
  for (const auto& member : set.members()) {
    if (!member.is_leaving()) targets.insert(member.target());
  }
  size_t membership_count = 0;
  for (const auto& [id, other] : map.stripe_sets) {
    if (other.repaired_epoch() == other.epoch()) continue;
    membership_count += std::ranges::count_if(
        other.members(), [&](const auto& member) { return targets.contains(member.target()); });
  }
  return targets.empty()
             ? 1
             : static_cast<double>(targets.size()) / static_cast<double>(membership_count);
}

}  // namespace seamfs
