#include "manager/service/recovery/stripe_set_recovery.h"

#include <algorithm>

#include "manager/service/servers/stripe_set_table.h"
#include "shared/cluster/stripe_set_loss.h"

namespace seamfs {
namespace {

// Retires a set that gains a member, because the target may already be in enough active sets.
void add_member(const wire::Target& target, wire::StripeSet& set) {
  if (std::ranges::count(set.members(), target.id(), &wire::StripeSet::Member::target) > 0) return;
  wire::StripeSet::Member& member = *set.add_members();
  member.set_target(target.id());
  member.set_incarnation(target.incarnation());
  set.set_is_retired(true);
}

}  // namespace

void recover_stripe_sets(const DiskInventory& inventory, metadata::Head& head, ClusterMap& map) {
  for (const auto& [target, entry] : inventory.disks) {
    for (const StripeSetId id : entry.description.stripe_sets()) {
      const auto [set, is_unknown] = map.stripe_sets.try_emplace(id);
      // With a lower limit than its writers had, losses would be underestimated.
      if (is_unknown) set->second.set_max_fragments_per_domain(kAcknowledgedParityCount);
      add_member(map.targets.at(target), set->second);
    }
  }
  const bool is_map_current = inventory.is_map_current(map);
  for (auto& [id, set] : map.stripe_sets) {
    for (const auto& [target_id, target] : map.targets) {
      // A removed target that the lost history has used again is like one that it has added: it
      // joins the set when it reports its fragments.
      if (is_map_current || target.is_removed() || inventory.disks.contains(target_id)) continue;
      add_member(target, set);
    }
    // The lost history may have written wider stripes.
    const auto width = std::min<uint32_t>(set.members_size(), kMaxDataCount + kMaxParityCount);
    set.set_max_width(std::max(set.max_width(), width));
    set.set_id(id);
    set.set_epoch(head.revision());
    assign_cleaner_sessions(head, set);
  }
}

}  // namespace seamfs
