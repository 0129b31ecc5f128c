#pragma once

#include <concepts>
#include <ranges>
#include <set>
#include <string_view>

#include "shared/cluster/cluster_map.h"

namespace seamfs {

// Returns how many independent copies `targets` are. Members of a group share a failure domain
// during a move within it, or after a change of the setting. `map` must contain all `targets`.
template <std::ranges::range Range>
  requires std::same_as<std::ranges::range_value_t<Range>, TargetId>
size_t count_failure_domains(const ClusterMap& map, const Range& targets) {
  std::set<std::string_view> domains;
  for (const TargetId target : targets) domains.insert(map.targets.at(target).host());
  return domains.size();
}

}  // namespace seamfs
