#include "server/fragments/fragment_context.h"

namespace seamfs::fragments {

const wire::StripeSet::Member* FragmentContext::find_membership(StripeSetId set,
                                                                uint64_t epoch) const {
  const auto entry = map.stripe_sets.find(set);
  const auto self = map.targets.find(target);
  if (entry == map.stripe_sets.end() || entry->second.epoch() != epoch ||
      self == map.targets.end()) {
    return nullptr;
  }
  for (const auto& member : entry->second.members()) {
    if (member.target() == target && member.incarnation() == self->second.incarnation()) {
      return &member;
    }
  }
  return nullptr;
}

bool FragmentContext::is_coordinator(const wire::StripeSet& set) const {
  return set.coordinator() == target && find_membership(set.id(), set.epoch()) != nullptr &&
         map.targets.at(target).is_up();
}

}  // namespace seamfs::fragments
