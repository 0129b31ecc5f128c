#include "shared/cluster/fragment_slots.h"

#include "shared/common/test_hooks.h"

namespace seamfs {

std::string_view get_host_name(const wire::Target& target) {
  const std::string_view address = target.address();
  const std::string_view name = address.substr(0, address.rfind(':'));
  const bool is_loopback = name.starts_with("127.") || name == "localhost" || name == "[::1]";
  return is_loopback && target.host() != name ? address : name;
}

bool FragmentSlots::add_target(const wire::Target& target) {
  uint32_t domain_count = 0;
  for (const wire::Target* other : targets_) {
    if (other->host() != target.host()) continue;
    if (++domain_count == max_fragments_per_domain_ ||
        (get_host_name(*other) == get_host_name(target) && SEAMFS_RULE("S2.hosts"))) {
      return false;
    }
  }
  targets_.push_back(&target);
  return true;
}

}  // namespace seamfs
