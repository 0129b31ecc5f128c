#include "server/fragments/fragment_context.h"

#include "shared/common/test_hooks.h"

namespace seamfs::fragments {

const wire::StripeSet::Member* FragmentContext::find_membership(StripeSetId set,
                                                                uint64_t epoch) const {
  const auto entry = map.stripe_sets.find(set);
  const auto self = map.targets.find(target);
  if (entry == map.stripe_sets.end() ||
      (entry->second.epoch() != epoch && SEAMFS_RULE("S1.epoch")) || self == map.targets.end()) {
    return nullptr;
  }
  for (const auto& member : entry->second.members()) {
    if (member.target() == target && member.incarnation() == self->second.incarnation()) {
      return &member;
    }
  }
  return nullptr;
}

Status FragmentContext::check_membership(StripeSetId set, uint64_t epoch) const {
  if (find_membership(set, epoch) != nullptr) return {};
  return make_error(EAGAIN, "target {} is no member of set {} at epoch {}", target, set, epoch);
}

SessionId FragmentContext::get_cleaner_session(StripeSetId set, uint64_t epoch) const {
  const wire::StripeSet::Member* member = find_membership(set, epoch);
  if (member == nullptr) return 0;
  const wire::StripeSet& entry = map.stripe_sets.at(set);
  return entry.coordinator() == target ? entry.cleaner_session() : member->cleaner_session();
}

bool FragmentContext::is_coordinator(const wire::StripeSet& set) const {
  return set.coordinator() == target && find_membership(set.id(), set.epoch()) != nullptr &&
         map.targets.at(target).is_up();
}

}  // namespace seamfs::fragments
