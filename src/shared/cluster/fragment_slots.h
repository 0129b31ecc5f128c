#pragma once

#include <algorithm>
#include <string_view>
#include <vector>

#include "shared/protocol/map.pb.h"

// The levels of placement: a target is a disk of a host, and a host is in a failure domain.
namespace seamfs {

// Returns the part of the target's address that is equal for all servers of its machine. Servers on
// loopback addresses stand in for separate machines, unless the address is their failure domain.
std::string_view get_host_name(const wire::Target& target);

// Returns how many hosts of one failure domain may have a fragment of one of the set's stripes.
inline uint32_t get_max_fragments_per_domain(const wire::StripeSet& set) {
  return std::max(set.max_fragments_per_domain(), 1U);
}

// Targets that can each have a fragment of one stripe: one for each host, and at most
// `max_fragments_per_domain` for each failure domain (S2). The final count does not depend on the
// order of the additions. The targets must outlive this object.
class FragmentSlots {
 public:
  explicit FragmentSlots(uint32_t max_fragments_per_domain)
      : max_fragments_per_domain_(max_fragments_per_domain) {}
  explicit FragmentSlots(const wire::StripeSet& set)
      : FragmentSlots(get_max_fragments_per_domain(set)) {}

  // Returns false, and adds nothing, if the target's host or failure domain has no free slot.
  bool add_target(const wire::Target& target);
  [[nodiscard]] size_t get_count() const { return targets_.size(); }

 private:
  uint32_t max_fragments_per_domain_;
  std::vector<const wire::Target*> targets_;
};

}  // namespace seamfs
