#include "shared/cluster/stripe_set_share.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace seamfs {

namespace {

// The bytes that a repair writes are proportional to this.
size_t get_repair_weight(const wire::StripeSet& set) {
  return std::max<size_t>(
      std::ranges::count_if(set.members(), &wire::StripeSet::Member::is_leaving), 1);
}

}  // namespace

double compute_set_share(const ClusterMap& map, const wire::StripeSet& set) {
  if (set.overlap_count() <= 1) return 1;
  if (set.repaired_epoch() == set.epoch()) return 1.0 / set.overlap_count();
  absl::flat_hash_set<TargetId> targets;
  for (const auto& member : set.members()) {
    if (!member.is_leaving()) targets.insert(member.target());
  }
  size_t weight_sum = 0;
  for (const auto& [id, other] : map.stripe_sets) {
    if (other.repaired_epoch() == other.epoch()) continue;
    weight_sum +=
        get_repair_weight(other) * std::ranges::count_if(other.members(), [&](const auto& member) {
          return targets.contains(member.target());
        });
  }
  return targets.empty() ? 1
                         : static_cast<double>(get_repair_weight(set) * targets.size()) /
                               static_cast<double>(weight_sum);
}

}  // namespace seamfs
