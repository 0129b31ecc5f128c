#include "shared/stripe/index_domains.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

namespace seamfs::stripe {
namespace {

constexpr double kActiveFactor = 0.03;
// With a larger share of the targets, stripes need the members of the active groups anyway.
constexpr double kMaxActiveShare = 0.4;

using DomainSet = absl::flat_hash_set<std::string_view>;

DomainSet list_domains(const ClusterMap& map, const std::vector<GroupId>& groups) {
  DomainSet domains;
  for (const GroupId id : groups) {
    const auto group = map.groups.find(id);
    if (group == map.groups.end()) continue;
    for (const TargetId member : group->second.targets()) {
      const auto target = map.targets.find(member);
      if (target != map.targets.end()) domains.insert(target->second.host());
    }
  }
  return domains;
}

double get_target_share(const ClusterMap& map, const DomainSet& domains) {
  const auto target_count = std::ranges::count_if(
      map.targets, [&](const auto& entry) { return domains.contains(entry.second.host()); });
  return static_cast<double>(target_count) / std::max(static_cast<double>(map.targets.size()), 1.0);
}

}  // namespace

DomainFactors weigh_index_domains(const ClusterMap& map, const FileLayout& layout,
                                  ByteRange bounds) {
  // Unpaced writers drift apart, until all groups are in use. The larger the cluster, the more
  // commits each of them has, and the less the stripes need its members.
  const DomainSet domains = list_domains(map, layout.list_all_groups());
  const double factor = std::min(std::pow(2 * get_target_share(map, domains), 2), 1.0);
  DomainFactors factors;
  for (const std::string_view domain : domains) factors[domain] = factor;

  // In columns, no group is busier than the others.
  if (layout.find_stride(bounds.begin) != 0) return factors;

  // Paced writers are up to about one batch behind or ahead.
  const ByteRange active =
      layout.get_band(bounds.begin)
          .range.intersect(
              {bounds.begin - std::min(bounds.begin, bounds.size()), bounds.end + bounds.size()});
  const DomainSet active_domains =
      list_domains(map, list_groups(layout, StridedRange::from_range(active)));
  if (get_target_share(map, active_domains) > kMaxActiveShare) return factors;
  for (const std::string_view domain : active_domains) {
    factors[domain] = std::min(factor, kActiveFactor);
  }
  return factors;
}

}  // namespace seamfs::stripe
