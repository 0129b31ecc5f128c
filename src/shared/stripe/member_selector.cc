#include "shared/stripe/member_selector.h"

#include <algorithm>
#include <cmath>

#include "shared/cluster/fragment_slots.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/test_hooks.h"

namespace seamfs::stripe {
namespace {

// From this lateness on a target is used only if the stripe cannot be written without it.
constexpr double kExcludedLateness = 4;
constexpr double kMaxLateness = 12;
constexpr double kPromptLateness = 1.5;
// wire::StripeSet::Member::fill_deficit at which a member has used up the slack. Each such step
// multiplies its weight by kSlackFactor, which outweighs kExcludedLateness.
constexpr int32_t kSlackDeficit = 100;
constexpr double kSlackFactor = kExcludedLateness * kExcludedLateness;
// No weight exceeds this multiple of the member's size, so a new disk is not overloaded.
constexpr double kMaxWeightFactor = 2;
constexpr double kFullMemberWeight = 1;
constexpr double kSampleWeight = 0.25;
// Added to both latencies, so that scheduling noise does not count as lateness.
constexpr Duration kLatencyTolerance = std::chrono::milliseconds(4);
// Each probe of a slow target delays a stripe by several medians, so the decay scales with them.
constexpr int kDecayMedianCount = 50;
constexpr Duration kMinDecayTime = std::chrono::seconds(2);
constexpr Duration kMaxDecayTime = std::chrono::seconds(10);
// A stripe weighs this many random sets at a time, so its cost does not grow with the cluster.
constexpr size_t kWeighedSetCount = 4;

double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

// True if more than one member, and at least a third of all, have weight 0. Their last half margin
// then goes to stripes, because replicas would fill it faster, and for good if they overwrite
// stripes. A single full disk is avoided instead.
bool is_cluster_full(const ClusterMap& map) {
  int64_t member_count = 0;
  int64_t full_count = 0;
  for (const auto& [id, set] : map.stripe_sets) {
    if (set.is_retired()) continue;
    member_count += set.members_size();
    full_count += std::ranges::count(set.members(), 0U, &wire::StripeSet::Member::weight);
  }
  return full_count > 1 && 3 * full_count >= member_count && SEAMFS_RULE("S7.full");
}

}  // namespace

std::optional<Placement> MemberSelector::select_placement(const DomainFactors& factors) {
  const bool is_rewrite = space_policy_ == SpacePolicy::kUseReserve;
  Criteria criteria{factors, !is_rewrite, is_rewrite};
  auto placement = select_set(criteria);
  if (placement || is_rewrite || !is_cluster_full(map_)) return placement;
  criteria.uses_full_members = true;
  return select_set(criteria);
}

std::optional<Placement> MemberSelector::select_last_resort(bool is_reserved,
                                                            bool uses_late_members) {
  const DomainFactors factors;
  Criteria criteria{.factors = factors, .uses_late_members = uses_late_members};
  auto placement = select_set(criteria);
  if (placement || (!is_reserved && !is_cluster_full(map_))) return placement;
  criteria.uses_full_members = true;
  return select_set(criteria);
}

std::optional<Placement> MemberSelector::select_set(const Criteria& criteria) {
  std::vector<const wire::StripeSet*> sets;
  for (const auto& [id, set] : map_.stripe_sets) {
    if (!set.is_retired()) sets.push_back(&set);
  }
  while (!sets.empty()) {
    const bool is_sampled = sets.size() > kWeighedSetCount;
    std::vector<std::pair<double, StripeSetId>> keys;
    for (size_t count = 0; count < kWeighedSetCount && !sets.empty(); ++count) {
      if (is_sampled) std::swap(sets[runtime_.generate_random() % sets.size()], sets.back());
      const wire::StripeSet& set = *sets.back();
      sets.pop_back();
      // If the missing disks return together, they hide more fragments than parity replaces (P9).
      if (has_more_losses_than_parity(map_, set)) continue;
      double weight = 0;
      for (const auto& member : set.members()) weight += get_weight(member, criteria);
      if (weight > 0) keys.emplace_back(draw_sort_key(weight), set.id());
    }
    std::ranges::sort(keys);
    for (const auto& [key, id] : keys) {
      if (auto placement = select_members(map_.stripe_sets.at(id), criteria)) return placement;
    }
  }
  return std::nullopt;
}

std::optional<Placement> MemberSelector::select_members(const wire::StripeSet& set,
                                                        const Criteria& criteria) {
  std::vector<std::tuple<bool, bool, double, TargetId>> candidates;
  for (const auto& member : set.members()) {
    const double weight = get_weight(member, criteria);
    if (weight == 0) continue;
    const bool is_avoided = is_excluded(set, member, criteria);
    const bool is_slow = is_avoided && map_.targets.at(member.target()).is_slow();
    candidates.emplace_back(is_avoided, is_slow, draw_sort_key(weight), member.target());
  }
  std::ranges::sort(candidates);

  const size_t min_width = kMinDataCount + set.parity_count();
  Placement placement{.set = set.id(), .epoch = set.epoch(), .parity_count = set.parity_count()};
  FragmentSlots slots(set);
  for (const auto& [is_avoided, is_slow, key, target] : candidates) {
    if (is_avoided && placement.targets.size() >= min_width) break;
    if (is_slow && criteria.may_replicate && can_replicate_without(set, target, placement.targets))
      break;
    if (!slots.add_target(map_.targets.at(target)) && SEAMFS_RULE("S2.domains")) continue;
    placement.targets.push_back(target);
  }
  if (placement.targets.size() < min_width) return std::nullopt;
  placement.has_full_members =
      criteria.uses_full_members && space_policy_ == SpacePolicy::kKeepReserve;
  placement.max_data_count =
      std::min<uint32_t>(set.max_data_count(), placement.targets.size() - set.parity_count());
  return placement;
}

// An excluded member is used only if the stripe cannot be written without it.
bool MemberSelector::is_excluded(const wire::StripeSet& set, const wire::StripeSet::Member& member,
                                 const Criteria& criteria) const {
  // A late member takes its share only where stripes need not wait for it (P10).
  const bool needs_share = member.fill_deficit() >= kSlackDeficit &&
                           set.parity_count() > kAcknowledgedParityCount && SEAMFS_RULE("S7.fill");
  const wire::Target& target = map_.targets.at(member.target());
  if (target.is_slow() && (!needs_share || target.slowness().is_severe())) return true;
  const auto lateness = lateness_.find(member.target());
  if (lateness == lateness_.end() || criteria.uses_late_members) return false;
  return runtime_.get_time() < lateness->second.suspension_end_time ||
         (!needs_share && get_lateness(member.target()) >= kExcludedLateness);
}

void MemberSelector::order_by_lateness(std::span<TargetId> targets) const {
  const auto is_prompt = [this](TargetId target) { return get_lateness(target) < kPromptLateness; };
  std::ranges::stable_sort(std::ranges::stable_partition(targets, is_prompt), {},
                           [this](TargetId target) { return get_lateness(target); });
}

// Groups leave a target that delays them, so inline bytes avoid it (P10). They fill the others
// twice as fast, and leave its space unusable. No writer waits for a rewrite.
bool MemberSelector::can_replicate_without(const wire::StripeSet& set, TargetId slow_target,
                                           const std::vector<TargetId>& others) const {
  if (others.size() < kReplicaCount) return false;
  const auto get_free_bytes = [&set](TargetId target) {
    return std::ranges::find(set.members(), target, &wire::StripeSet::Member::target)->weight() *
           kMiB;
  };
  return std::ranges::all_of(others, [&](TargetId target) {
    return get_free_bytes(target) >= get_free_bytes(slow_target) / 2;
  });
}

void MemberSelector::record_latency(TargetId target, Duration latency, Duration median_latency) {
  const double sample =
      std::min(divide_durations(latency + kLatencyTolerance, median_latency + kLatencyTolerance),
               kMaxLateness);
  set_lateness(target, std::lerp(get_lateness(target), sample, kSampleWeight), median_latency);
}

void MemberSelector::record_delay(TargetId target, Duration median_latency) {
  set_lateness(target, std::min(get_lateness(target) + kExcludedLateness, kMaxLateness),
               median_latency);
}

void MemberSelector::record_failure(TargetId target, Duration median_latency) {
  record_delay(target, median_latency);
  // For as long as the lateness alone would exclude it.
  const Lateness& lateness = lateness_.at(target);
  suspend_target(target,
                 std::chrono::duration_cast<Duration>(
                     lateness.decay_time *
                     std::log(std::max((lateness.ratio - 1) / (kExcludedLateness - 1), 1.0))));
}

void MemberSelector::suspend_target(TargetId target, Duration duration) {
  TimePoint& end_time = lateness_[target].suspension_end_time;
  end_time = std::max(end_time, runtime_.get_time() + duration);
}

void MemberSelector::set_lateness(TargetId target, double ratio, Duration median_latency) {
  Lateness& lateness = lateness_[target];
  lateness.ratio = ratio;
  lateness.time = runtime_.get_time();
  lateness.decay_time =
      std::clamp(kDecayMedianCount * median_latency, kMinDecayTime, kMaxDecayTime);
}

double MemberSelector::get_lateness(TargetId target) const {
  const auto entry = lateness_.find(target);
  if (entry == lateness_.end()) return 1;
  const Lateness& lateness = entry->second;
  return std::lerp(
      1.0, lateness.ratio,
      std::exp(-divide_durations(runtime_.get_time() - lateness.time, lateness.decay_time)));
}

double MemberSelector::get_weight(const wire::StripeSet::Member& member,
                                  const Criteria& criteria) const {
  const auto target = map_.targets.find(member.target());
  if (member.is_leaving() || target == map_.targets.end() || !target->second.is_up() ||
      target->second.incarnation() != member.incarnation()) {
    return 0;
  }
  const double lateness = get_lateness(member.target());
  const auto domain_factor = criteria.factors.find(target->second.host());
  double factor =
      (domain_factor != criteria.factors.end() ? domain_factor->second : 1) / (lateness * lateness);
  if (member.weight() == 0) return criteria.uses_full_members ? kFullMemberWeight * factor : 0;
  if (!SEAMFS_RULE("S7.fill")) return member.weight() * factor;
  if (member.fill_deficit() != 0) {
    factor *= std::pow(kSlackFactor, static_cast<double>(member.fill_deficit()) / kSlackDeficit);
  }
  return std::max(member.size_mib(), member.weight()) * std::min(factor, kMaxWeightFactor);
}

double MemberSelector::draw_sort_key(double weight) {
  const double uniform = std::ldexp((runtime_.generate_random() >> 11) + 1, -53);
  return -std::log(uniform) / weight;
}

}  // namespace seamfs::stripe
