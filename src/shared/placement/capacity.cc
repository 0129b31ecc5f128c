#include "shared/placement/capacity.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

namespace seamfs {
namespace {

using Limit = TargetSpace::Limit;
using HostBytes = std::vector<std::pair<uint64_t, std::string_view>>;  // Descending.

// Writers avoid a member that has short stalls until it is this much emptier than the median disk.
constexpr double kFillSlack = 0.04;
// The limits of wire::StripeSet::Member::fill_deficit, beyond which writers would act no otherwise.
constexpr int32_t kMinFillDeficit = -200;
constexpr int32_t kMaxFillDeficit = 300;
constexpr int32_t kFillDeficitTolerance = 25;

double compute_ratio(uint64_t dividend, uint64_t divisor) {
  return static_cast<double>(dividend) / static_cast<double>(std::max<uint64_t>(divisor, 1));
}

uint64_t get_usable_bytes(const TargetSpace& space) {
  return space.stored_bytes + space.get_bytes_above(Limit::kWeight);
}

double compute_fill(const TargetSpace& space) {
  return 1 - compute_ratio(space.get_bytes_above(Limit::kWeight), get_usable_bytes(space));
}

// True if the values differ by more than 1/`divisor` of the larger one.
bool differs_by_fraction(uint64_t first, uint64_t second, uint64_t divisor) {
  const auto [low, high] = std::minmax(first, second);
  return high - low > high / divisor;
}

uint32_t compute_weight(const TargetSpace& space, const wire::StripeSet& set,
                        const wire::StripeSet::Member& member) {
  // Writers that wait for collection need all the space that statfs has promised.
  const bool has_hysteresis = member.weight() == 0 && !set.is_reclaiming();
  if (!space.is_above(has_hysteresis ? Limit::kWeightReturn : Limit::kWeight)) return 0;
  return std::clamp<uint64_t>(space.get_bytes_above(Limit::kFragments) / kMiB, 1, UINT32_MAX);
}

HostBytes sum_by_host(const ClusterMap& map, const SpaceTable& table,
                      const std::function<uint64_t(const TargetSpace&)>& get_bytes) {
  std::map<std::string_view, uint64_t> sums;
  for (const auto& [id, space] : table) {
    const wire::Target& target = map.targets.at(id);
    if (!target.is_out() && !target.is_draining()) sums[target.host()] += get_bytes(space);
  }
  HostBytes hosts;
  for (const auto& [host, byte_count] : sums) hosts.emplace_back(byte_count, host);
  std::ranges::sort(hosts, std::greater());
  return hosts;
}

uint64_t sum_bytes(const HostBytes& hosts) {
  return std::transform_reduce(hosts.begin(), hosts.end(), uint64_t{0}, std::plus(),
                               [](const auto& host) { return host.first; });
}

// Returns the length of the longest stripe that `hosts` can store. A host holds at most one of the
// `width` fragments at each position, so the largest hosts may not fill.
uint64_t compute_fragment_bytes(const HostBytes& hosts, size_t width) {
  if (hosts.size() < width) return 0;
  uint64_t remaining_bytes = sum_bytes(hosts);
  uint64_t fragment_bytes = UINT64_MAX;
  for (size_t index = 0; index < width; remaining_bytes -= hosts[index++].first) {
    fragment_bytes = std::min(fragment_bytes, remaining_bytes / (width - index));
  }
  return fragment_bytes;
}

// Groups go on writing two replicas while only two hosts remain.
uint64_t compute_replicated_bytes(const ClusterMap& map, const HostBytes& hosts) {
  int group_size = kReplicaCount;
  for (const auto& [id, group] : map.groups)
    group_size = std::max(group_size, group.targets_size());
  return compute_fragment_bytes(hosts, std::clamp<size_t>(hosts.size(), 2, group_size));
}

// Returns the file bytes that fit into `hosts` with the best coding that the map allows.
uint64_t compute_file_bytes(const ClusterMap& map, const HostBytes& hosts) {
  uint64_t file_bytes = compute_replicated_bytes(map, hosts);
  for (const auto& [id, set] : map.stripe_sets) {
    for (uint32_t count = 2; count <= set.max_data_count() && !set.is_retired(); ++count) {
      file_bytes =
          std::max(file_bytes, count * compute_fragment_bytes(hosts, count + set.parity_count()));
    }
  }
  return file_bytes;
}

bool is_outdated(const wire::StripeSet::Member& published, const wire::StripeSet::Member& current) {
  return differs_by_fraction(published.weight(), current.weight(), 4) ||
         differs_by_fraction(published.size_mib(), current.size_mib(), 4) ||
         std::abs(published.fill_deficit() - current.fill_deficit()) > kFillDeficitTolerance;
}

}  // namespace

bool needs_new_plan(const SpaceTable& planned, const SpaceTable& current) {
  return !std::ranges::equal(planned, current, [](const auto& first, const auto& second) {
    const auto& [old_id, old_space] = first;
    const auto& [id, space] = second;
    return id == old_id &&
           !differs_by_fraction(old_space.available_bytes, space.available_bytes, 16) &&
           std::abs(compute_fill(old_space) - compute_fill(space)) < kFillSlack / 2;
  });
}

double compute_median_fill(const ClusterMap& map, const SpaceTable& space) {
  std::vector<double> fills;
  for (const auto& [id, target_space] : space) {
    const wire::Target& target = map.targets.at(id);
    if (!target.is_out() && !target.is_draining()) fills.push_back(compute_fill(target_space));
  }
  if (fills.empty()) return 0;
  const auto median = fills.begin() + std::ssize(fills) / 2;
  std::ranges::nth_element(fills, median);
  return *median;
}

void update_member_weights(const SpaceTable& space, double median_fill, wire::StripeSet& set) {
  auto members = set.members();
  for (wire::StripeSet::Member& member : members) {
    const auto entry = space.find(member.target());
    if (entry == space.end()) continue;
    const TargetSpace& target = entry->second;
    member.set_weight(compute_weight(target, set, member));
    if (set.is_retired()) continue;
    member.set_size_mib(std::min<uint64_t>(get_usable_bytes(target) / kMiB, UINT32_MAX));
    member.set_fill_deficit(
        std::clamp(static_cast<int32_t>(100 * (median_fill - compute_fill(target)) / kFillSlack),
                   kMinFillDeficit, kMaxFillDeficit));
  }
  if (!std::ranges::equal(set.members(), members, std::not_fn(is_outdated))) {
    *set.mutable_members() = std::move(members);
  }
}

FileCapacity compute_file_capacity(const ClusterMap& map, const SpaceTable& space) {
  const auto get_free_bytes = [](const TargetSpace& target) {
    return target.get_bytes_above(Limit::kWeight);
  };
  return {compute_file_bytes(map, sum_by_host(map, space, &TargetSpace::capacity_bytes)),
          compute_file_bytes(map, sum_by_host(map, space, get_free_bytes))};
}

bool has_all_reports(const ClusterMap& map, const SpaceTable& space) {
  return std::ranges::all_of(map.targets, [&space](const auto& entry) {
    return space.contains(entry.first) || entry.second.is_out() || !entry.second.is_up();
  });
}

std::map<TargetId, uint64_t> distribute_file_bytes(const ClusterMap& map, const SpaceTable& space,
                                                   uint64_t file_bytes) {
  const FileCapacity capacity = compute_file_capacity(map, space);
  const uint64_t fitting_bytes = std::min(file_bytes, capacity.free_bytes);
  const double free_share = compute_ratio(fitting_bytes, capacity.free_bytes);
  const double capacity_share =
      std::min(1.0, compute_ratio(file_bytes - fitting_bytes, capacity.total_bytes));
  std::map<TargetId, uint64_t> bytes_by_target;
  for (const auto& [id, target] : space) {
    bytes_by_target[id] = static_cast<uint64_t>(
        std::ceil(free_share * static_cast<double>(target.get_bytes_above(Limit::kWeight)) +
                  capacity_share * static_cast<double>(target.capacity_bytes)));
  }
  return bytes_by_target;
}

std::optional<RebuildShortfall> find_rebuild_shortfall(const ClusterMap& map,
                                                       const SpaceTable& space) {
  HostBytes hosts = sum_by_host(map, space, [](const TargetSpace& target) {
    return target.stored_bytes + target.get_bytes_above(Limit::kMoves);
  });
  if (hosts.size() <= kReplicaCount) return std::nullopt;
  const std::string_view largest_host = hosts.front().second;
  hosts.erase(hosts.begin());
  const uint64_t remaining_bytes = compute_file_bytes(map, hosts);
  const HostBytes stored_bytes_by_host = sum_by_host(map, space, &TargetSpace::stored_bytes);
  const uint64_t stored_bytes = compute_file_bytes(map, stored_bytes_by_host);
  if (stored_bytes <= remaining_bytes) return std::nullopt;
  const uint64_t file_bytes = stored_bytes - remaining_bytes;
  const uint64_t replicated_bytes = compute_replicated_bytes(map, stored_bytes_by_host);
  const uint64_t excess_replicated_bytes =
      replicated_bytes - std::min(replicated_bytes, compute_replicated_bytes(map, hosts));
  return RebuildShortfall{std::string(largest_host), file_bytes,
                          std::min(file_bytes, excess_replicated_bytes)};
}

}  // namespace seamfs
