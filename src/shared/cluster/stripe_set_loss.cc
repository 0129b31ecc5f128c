#include "shared/cluster/stripe_set_loss.h"

#include <set>
#include <string_view>

namespace seamfs {

bool is_disk_replaced(const wire::StripeSet::Member& member, const wire::Target& target) {
  return member.disk_id() != 0 && member.disk_id() != target.disk_id();
}

bool has_more_losses_than_parity(const ClusterMap& map, const wire::StripeSet& set) {
  std::set<std::string_view> lost_hosts;
  for (const auto& member : set.members()) {
    const auto target = map.targets.find(member.target());
    if (target != map.targets.end() &&
        (is_disk_replaced(member, target->second) || target->second.is_out())) {
      lost_hosts.insert(target->second.host());
    }
  }
  return lost_hosts.size() > set.min_parity_count();
}

}  // namespace seamfs
