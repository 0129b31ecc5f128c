#include "shared/placement/capacity.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <vector>

#include "shared/cluster/fragment_slots.h"

namespace seamfs {
namespace {

using Limit = TargetSpace::Limit;

struct DomainBytes {
  uint64_t total_bytes = 0;
  std::string_view name;
  uint64_t largest_host_bytes = 0;
  auto operator<=>(const DomainBytes&) const = default;
};
using Domains = std::vector<DomainBytes>;  // Descending.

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

Domains sum_by_domain(const ClusterMap& map, const SpaceTable& table,
                      const std::function<uint64_t(const TargetSpace&)>& get_bytes) {
  std::map<std::pair<std::string_view, std::string_view>, uint64_t> host_sums;
  for (const auto& [id, space] : table) {
    const wire::Target& target = map.targets.at(id);
    if (target.is_out() || target.is_draining()) continue;
    host_sums[{target.host(), get_host_name(target)}] += get_bytes(space);
  }
  Domains domains;
  for (const auto& [host, byte_count] : host_sums) {
    if (domains.empty() || domains.back().name != host.first) {
      domains.push_back({.name = host.first});
    }
    domains.back().total_bytes += byte_count;
    domains.back().largest_host_bytes = std::max(domains.back().largest_host_bytes, byte_count);
  }
  std::ranges::sort(domains, std::greater());
  return domains;
}

// Returns the bytes of each slot, descending. The two slots of a domain share no host.
std::vector<uint64_t> list_slot_bytes(const Domains& domains, bool has_two_slots_per_domain) {
  std::vector<uint64_t> slots;
  for (const DomainBytes& domain : domains) {
    const uint64_t second_bytes =
        has_two_slots_per_domain
            ? std::min(domain.total_bytes / 2, domain.total_bytes - domain.largest_host_bytes)
            : 0;
    slots.push_back(domain.total_bytes - second_bytes);
    if (second_bytes > 0) slots.push_back(second_bytes);
  }
  std::ranges::sort(slots, std::greater());
  return slots;
}

// Returns the length of the longest stripe that `slots` can store. A slot holds at most one of the
// `width` fragments at each position, so the largest slots may not fill.
uint64_t compute_fragment_bytes(const std::vector<uint64_t>& slots, size_t width) {
  if (slots.size() < width) return 0;
  uint64_t remaining_bytes = std::reduce(slots.begin(), slots.end());
  uint64_t fragment_bytes = UINT64_MAX;
  for (size_t index = 0; index < width; remaining_bytes -= slots[index++]) {
    fragment_bytes = std::min(fragment_bytes, remaining_bytes / (width - index));
  }
  return fragment_bytes;
}

// Groups go on writing two replicas while only two failure domains remain.
uint64_t compute_replicated_bytes(const ClusterMap& map, const Domains& domains) {
  int group_size = kReplicaCount;
  for (const auto& [id, group] : map.groups)
    group_size = std::max(group_size, group.targets_size());
  return compute_fragment_bytes(list_slot_bytes(domains, /*has_two_slots_per_domain=*/false),
                                std::clamp<size_t>(domains.size(), 2, group_size));
}

// Returns the file bytes that fit into `domains` with the best coding that each set allows. Writers
// use all active sets alike, also the narrower ones that lack a small rack.
uint64_t compute_file_bytes(const ClusterMap& map, const Domains& domains) {
  std::map<std::tuple<uint32_t, uint32_t, bool>, double> set_counts;  // By coding.
  double total_set_count = 0;
  for (const auto& [id, set] : map.stripe_sets) {
    if (set.is_retired()) continue;
    ++set_counts[{set.max_data_count(), set.parity_count(), set.max_fragments_per_domain() > 1}];
    ++total_set_count;
  }
  const uint64_t replicated_bytes = compute_replicated_bytes(map, domains);
  if (set_counts.empty()) return replicated_bytes;
  double inverse_sum = 0;
  for (const auto& [coding, set_count] : set_counts) {
    const auto [max_data_count, parity_count, has_two_slots_per_domain] = coding;
    const std::vector<uint64_t> slots = list_slot_bytes(domains, has_two_slots_per_domain);
    uint64_t file_bytes = replicated_bytes;
    for (uint32_t count = 2; count <= max_data_count; ++count) {
      file_bytes =
          std::max(file_bytes, count * compute_fragment_bytes(slots, count + parity_count));
    }
    if (set_counts.size() == 1 || file_bytes == 0) return file_bytes;
    inverse_sum += set_count / static_cast<double>(file_bytes);
  }
  return static_cast<uint64_t>(total_set_count / inverse_sum);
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
  return {compute_file_bytes(map, sum_by_domain(map, space, &TargetSpace::capacity_bytes)),
          compute_file_bytes(map, sum_by_domain(map, space, get_free_bytes))};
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
  Domains domains = sum_by_domain(map, space, [](const TargetSpace& target) {
    return target.stored_bytes + target.get_bytes_above(Limit::kMoves);
  });
  if (domains.size() <= kReplicaCount) return std::nullopt;
  const std::string_view largest_domain = domains.front().name;
  domains.erase(domains.begin());
  const uint64_t remaining_bytes = compute_file_bytes(map, domains);
  const Domains stored_bytes_by_domain = sum_by_domain(map, space, &TargetSpace::stored_bytes);
  const uint64_t stored_bytes = compute_file_bytes(map, stored_bytes_by_domain);
  if (stored_bytes <= remaining_bytes) return std::nullopt;
  const uint64_t file_bytes = stored_bytes - remaining_bytes;
  const uint64_t replicated_bytes = compute_replicated_bytes(map, stored_bytes_by_domain);
  const uint64_t excess_replicated_bytes =
      replicated_bytes - std::min(replicated_bytes, compute_replicated_bytes(map, domains));
  return RebuildShortfall{std::string(largest_domain), file_bytes,
                          std::min(file_bytes, excess_replicated_bytes)};
}

}  // namespace seamfs
