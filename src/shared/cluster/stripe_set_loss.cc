#include "shared/cluster/stripe_set_loss.h"

#include <string>

#include "shared/cluster/fragment_slots.h"
#include "shared/common/buffer.h"

namespace seamfs {
namespace {

// Returns the most fragments of one stripe that the missing disks may have.
size_t count_missing_slots(const ClusterMap& map, const wire::StripeSet& set, bool includes_down) {
  FragmentSlots slots(set);
  for (const auto& member : set.members()) {
    const auto entry = map.targets.find(member.target());
    if (entry == map.targets.end()) continue;
    const wire::Target& target = entry->second;
    // A target that flaps may be out while it is up. It is then listed like any other.
    if (is_disk_replaced(member, target) || member.is_outdated() ||
        (!target.is_up() && (includes_down || target.is_out()))) {
      slots.add_target(target);
    }
  }
  return slots.get_count();
}

}  // namespace

bool is_disk_replaced(const wire::StripeSet::Member& member, const wire::Target& target) {
  return member.disk_id() != 0 && member.disk_id() != target.disk_id();
}

bool is_drain_interrupted(const wire::Target& target) {
  return target.is_draining() && !target.is_up() && !target.is_removed();
}

bool may_have_lost_stripes(const ClusterMap& map, const wire::StripeSet& set) {
  return count_missing_slots(map, set, /*includes_down=*/false) >
         std::min(set.min_parity_count(), kAcknowledgedParityCount);
}

bool has_more_losses_than_parity(const ClusterMap& map, const wire::StripeSet& set) {
  return count_missing_slots(map, set, /*includes_down=*/false) > set.min_parity_count();
}

bool may_hide_stripes(const ClusterMap& map, const wire::StripeSet& set) {
  return count_missing_slots(map, set, /*includes_down=*/true) > set.min_parity_count();
}

uint32_t compute_host_checksum(const wire::Target& target) {
  const std::string names = (target.host() + '/').append(get_host_name(target));
  return compute_crc32c(std::as_bytes(std::span(names)));
}

}  // namespace seamfs
