#include "shared/stripe/index_domains.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>

namespace seamfs::stripe {
namespace {

constexpr double kActiveFactor = 0.03;
// With a larger share of the targets, stripes need the members of the active groups anyway.
constexpr double kMaxActiveShare = 0.4;
// The same for the primaries of columns, which are avoided for much longer than one span.
constexpr double kMaxPrimaryShare = 0.25;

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

DomainSet list_primary_domains(const ClusterMap& map, const std::vector<GroupId>& groups) {
  DomainSet domains;
  for (const GroupId id : groups) {
    const auto group = map.groups.find(id);
    if (group == map.groups.end() || group->second.lease_epoch() == 0) continue;
    const auto target = map.targets.find(group->second.primary());
    if (target != map.targets.end()) domains.insert(target->second.host());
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
  const std::vector<GroupId> groups = layout.list_all_groups();
  const DomainSet domains = list_domains(map, groups);
  const double factor = std::min(std::pow(2 * get_target_share(map, domains), 2), 1.0);
  DomainFactors factors;
  for (const std::string_view domain : domains) factors[domain] = factor;

  const auto avoid_domains = [&](const DomainSet& busy_domains, double max_share) {
    if (get_target_share(map, busy_domains) > max_share) return;
    for (const std::string_view domain : busy_domains) {
      factors[domain] = std::min(factor, kActiveFactor);
    }
  };

  // In columns, no group is busier than the others. A commit passes through its primary's queues
  // twice, whereas the quorum hides a slow backup.
  if (layout.find_stride(bounds.begin) != 0) {
    avoid_domains(list_primary_domains(map, groups), kMaxPrimaryShare);
    return factors;
  }

  // Paced writers are up to about one batch behind or ahead.
  const ByteRange active =
      layout.get_band(bounds.begin)
          .range.intersect(
              {bounds.begin - std::min(bounds.begin, bounds.size()), bounds.end + bounds.size()});
  avoid_domains(list_domains(map, list_groups(layout, StridedRange::from_range(active))),
                kMaxActiveShare);
  return factors;
}

}  // namespace seamfs::stripe
