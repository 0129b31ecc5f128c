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

}  // namespace seamfs::fragments
