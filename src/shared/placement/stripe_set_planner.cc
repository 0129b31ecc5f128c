#include "shared/placement/stripe_set_planner.h"

#include <algorithm>
#include <set>

#include "shared/cluster/fragment_slots.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/placement/stripe_set_assignment.h"

namespace seamfs {
namespace {

using Sets = std::map<StripeSetId, wire::StripeSet>;

constexpr size_t kMinDomainCount = 4;  // For 2 + 2 fragments.
constexpr size_t kMinDataCount = 2;
// From this width on, two parity fragments have more fatal triples than three replicas. See
// journal/decisions/parity-count.md.
constexpr size_t kMinWidthForThreeParities = 6;
// With fewer hosts, a second spare would cost over 7% of the space.
constexpr size_t kMinSlotCountForTwoSpares = 10;
// These bound the map, and the reports and connections of a server. A target joins at least two
// sets nevertheless. See journal/decisions/overlapping-sets.md.
constexpr size_t kMaxMembershipsPerServer = 32;
constexpr size_t kMaxMembershipCount = 8192;
constexpr size_t kMinOverlapCount = 2;
constexpr size_t kSizeToleranceDivisor = 8;

bool is_eligible(const wire::Target& target) { return !target.is_out() && !target.is_draining(); }

bool is_installed(const wire::Target& target) {
  return !target.is_draining() && !target.is_removed();
}

// Of the members that are not leaving.
FragmentSlots list_slots(const ClusterMap& map, const wire::StripeSet& set) {
  FragmentSlots slots(set);
  for (const auto& member : set.members()) {
    const wire::Target& target = map.targets.at(member.target());
    if (is_eligible(target)) slots.add_target(target);
  }
  return slots;
}

// Returns how many fragments of one stripe the targets with `is_counted` can have.
size_t count_cluster_slots(const ClusterMap& map, uint32_t max_fragments_per_domain,
                           bool (*is_counted)(const wire::Target&)) {
  FragmentSlots slots(max_fragments_per_domain);
  for (const auto& [id, target] : map.targets) {
    if (is_counted(target)) slots.add_target(target);
    // No decision depends on a higher count.
    if (slots.get_count() == size_t{2} * (kMaxDataCount + kMaxParityCount)) break;
  }
  return slots.get_count();
}

size_t count_out_slots(const ClusterMap& map, uint32_t max_fragments_per_domain) {
  const size_t count = count_cluster_slots(map, max_fragments_per_domain, is_installed);
  return count - std::min(count, count_cluster_slots(map, max_fragments_per_domain, is_eligible));
}

// Returns how many of `slot_count` slots a new stripe leaves unused.
size_t count_spare_slots(const StripeOptions& options, uint32_t max_fragments_per_domain,
                         size_t slot_count) {
  if (options.spare_domain_count) {
    return size_t{*options.spare_domain_count} * max_fragments_per_domain;
  }
  return slot_count >= kMinSlotCountForTwoSpares ? 2 : max_fragments_per_domain;
}

// A rack gets two fragments if that makes the stripes wider. An acknowledged stripe survives the
// loss of no more (S2). Failures do not change the result.
uint32_t choose_max_fragments_per_domain(const ClusterMap& map, const StripeOptions& options) {
  const auto compute_width = [&](uint32_t limit) {
    const size_t count = count_cluster_slots(map, limit, is_installed);
    return std::min<size_t>(
        count - std::min(count, count_spare_slots(options, limit, count)),
        options.max_data_count + (options.parity_count != 0 ? options.parity_count : 3));
  };
  return count_cluster_slots(map, 1, is_installed) >= kMinDomainCount &&
                 compute_width(kAcknowledgedParityCount) > compute_width(1)
             ? kAcknowledgedParityCount
             : 1;
}

// Only a drain lowers the count: failures reduce k instead.
uint32_t choose_parity_count(const ClusterMap& map, uint32_t max_fragments_per_domain) {
  const bool has_three = std::ranges::any_of(map.stripe_sets, [](const auto& entry) {
    return !entry.second.is_retired() && entry.second.parity_count() >= 3;
  });
  const auto is_undrained = [](const wire::Target& target) { return !target.is_draining(); };
  const size_t slot_count =
      count_cluster_slots(map, max_fragments_per_domain, has_three ? +is_undrained : is_eligible);
  return slot_count >= kMinWidthForThreeParities + max_fragments_per_domain ? 3 : 2;
}

class SetPlanner {
 public:
  SetPlanner(const ClusterMap& map, const StripeOptions& options, const SpaceTable& space)
      : map_(map), options_(options), space_(space), sets_(map.stripe_sets) {
    for (const auto& [id, target] : map.targets) {
      if (is_eligible(target)) eligible_targets_.push_back(&target);
    }
    std::ranges::stable_sort(eligible_targets_, {}, [](const wire::Target* target) {
      return std::pair<std::string_view, std::string_view>(target->host(), get_host_name(*target));
    });
  }

  std::vector<wire::StripeSet> plan_changes(Revision revision) {
    if (!options_.is_enabled || needs_new_sets()) replace_sets(revision);
    if (const auto sets = list_active_sets(); !sets.empty()) {
      assign_to_sets(eligible_targets_, sets, std::max(sets.front()->overlap_count(), 1U),
                     options_.min_set_size / kSizeToleranceDivisor);
    }
    const double median_fill = compute_median_fill(map_, space_);
    std::vector<wire::StripeSet> changes;
    for (auto& [id, set] : sets_) {
      replace_leaving_members(set);
      if (update_members(set)) set.set_epoch(revision);
      if (!set.is_retired()) set_parameters(set);
      update_member_weights(space_, median_fill, set);
      const auto old_set = map_.stripe_sets.find(id);
      if (old_set == map_.stripe_sets.end()) {
        set.set_repaired_epoch(revision);
      } else if (old_set->second.SerializeAsString() == set.SerializeAsString()) {
        continue;
      }
      changes.push_back(std::move(set));
    }
    return changes;
  }

 private:
  // These were created together.
  std::vector<wire::StripeSet*> list_active_sets() {
    std::vector<wire::StripeSet*> sets;
    for (auto& [id, set] : sets_) {
      if (!set.is_retired()) sets.push_back(&set);
    }
    return sets;
  }

  // The sets outlast the loss of one rack of four.
  bool needs_new_sets() {
    const std::vector<wire::StripeSet*> sets = list_active_sets();
    if (sets.empty() || get_max_fragments_per_domain(*sets.front()) != max_fragments_per_domain_) {
      return true;
    }
    const size_t overlap_count = sets.front()->overlap_count();
    const size_t mean_size =
        eligible_targets_.size() * std::max<size_t>(overlap_count, 1) / sets.size();
    // Format 3 had only disjoint sets.
    return mean_size >= size_t{2} * options_.min_set_size ||
           (sets.size() > 1 &&
            (overlap_count == 0 || 3 * mean_size < size_t{2} * options_.min_set_size));
  }

  [[nodiscard]] size_t choose_overlap_count() const {
    if (eligible_targets_.size() < size_t{2} * options_.min_set_size) return 1;
    std::set<ServerId> servers;
    for (const wire::Target* target : eligible_targets_)
      servers.insert(get_server_id(target->id()));
    const size_t membership_count =
        std::min(kMaxMembershipsPerServer * servers.size(), kMaxMembershipCount);
    return std::min<size_t>(std::max(membership_count / eligible_targets_.size(), kMinOverlapCount),
                            options_.max_overlap_count);
  }

  // No stored byte moves: the old sets keep their stripes and get no new ones.
  void replace_sets(Revision revision) {
    for (auto& [id, set] : sets_) set.set_is_retired(true);
    if (!options_.is_enabled || count_eligible_slots(max_fragments_per_domain_) < kMinDomainCount) {
      return;
    }
    // A recovery skips 2^40 revisions, and thereby the IDs that a lost history may have used (M5).
    const auto first_id =
        std::max<StripeSetId>(sets_.empty() ? 0 : sets_.rbegin()->first + 1, revision >> 28);
    const size_t overlap_count = choose_overlap_count();
    const size_t set_count =
        std::max<size_t>(eligible_targets_.size() * overlap_count / options_.min_set_size, 1);
    for (StripeSetId id = first_id; id < first_id + set_count; ++id) {
      wire::StripeSet& set = sets_[id];
      set.set_id(id);
      set.set_max_fragments_per_domain(max_fragments_per_domain_);
      set.set_overlap_count(overlap_count);
    }
  }

  size_t count_eligible_slots(uint32_t max_fragments_per_domain) {
    const auto [entry, is_new] = eligible_slot_counts_.try_emplace(max_fragments_per_domain);
    if (is_new) entry->second = count_cluster_slots(map_, max_fragments_per_domain, is_eligible);
    return entry->second;
  }

  // Keeps as many slots as the set's widest stripes need, and the spares.
  void replace_leaving_members(wire::StripeSet& set) {
    const uint32_t limit = get_max_fragments_per_domain(set);
    const size_t spare_count = count_spare_slots(options_, limit, set.max_width() + 1);
    const size_t expected_count =
        std::min(set.max_width() + std::max<size_t>(spare_count, 1), count_eligible_slots(limit));
    FragmentSlots slots = list_slots(map_, set);
    for (size_t step = 0; step < eligible_targets_.size() && slots.get_count() < expected_count;
         ++step) {
      const wire::Target& target = *eligible_targets_[(set.id() + step) % eligible_targets_.size()];
      if (slots.add_target(target)) add_set_member(set, target);
    }
  }

  // Returns true if the set needs a new epoch.
  bool update_members(wire::StripeSet& set) const {
    bool is_changed = false;
    std::vector<TargetId> running_targets;
    for (auto& member : *set.mutable_members()) {
      const wire::Target& target = map_.targets.at(member.target());
      is_changed |= member.incarnation() != target.incarnation() ||
                    member.is_leaving() == is_eligible(target);
      member.set_incarnation(target.incarnation());
      member.set_is_leaving(!is_eligible(target));
      if (target.is_up() && is_eligible(target)) running_targets.push_back(target.id());
    }
    if (!running_targets.empty() &&
        (set.epoch() == 0 || std::ranges::count(running_targets, set.coordinator()) == 0)) {
      set.set_coordinator(running_targets[set.id() % running_targets.size()]);
      is_changed = true;
    }
    return is_changed;
  }

  void set_parameters(wire::StripeSet& set) const {
    const size_t slot_count = list_slots(map_, set).get_count();
    set.set_parity_count(parity_count_);
    const size_t spare_count = count_spare_slots(options_, max_fragments_per_domain_, slot_count);
    const size_t reserved_count =
        parity_count_ + spare_count - std::min(spare_count, out_slot_count_);
    set.set_max_data_count(
        std::min<uint32_t>(options_.max_data_count,
                           std::max(slot_count, reserved_count + kMinDataCount) - reserved_count));
    set.set_min_stripe_bytes(options_.min_stripe_bytes);
    set.set_min_fragment_bytes(options_.min_fragment_bytes);
    const auto width = std::min<uint32_t>(set.max_data_count() + set.parity_count(), slot_count);
    set.set_max_width(std::max(set.max_width(), width));
  }

  const ClusterMap& map_;
  const StripeOptions& options_;
  const SpaceTable& space_;
  const uint32_t max_fragments_per_domain_ = choose_max_fragments_per_domain(map_, options_);
  const uint32_t parity_count_ = options_.parity_count != 0
                                     ? options_.parity_count
                                     : choose_parity_count(map_, max_fragments_per_domain_);
  // A rack that is out is the spare. Narrower stripes would load the other racks even more.
  const size_t out_slot_count_ = max_fragments_per_domain_ > 1
                                     ? count_out_slots(map_, max_fragments_per_domain_)
                                     : 0;
  Sets sets_;
  std::vector<const wire::Target*> eligible_targets_;  // Ordered by failure domain and host.
  std::map<uint32_t, size_t> eligible_slot_counts_;    // By the limit of a failure domain.
};

}  // namespace

std::vector<wire::StripeSet> plan_stripe_sets(const ClusterMap& map, const StripeOptions& options,
                                              Revision revision, const SpaceTable& space) {
  return SetPlanner(map, options, space).plan_changes(revision);
}

}  // namespace seamfs
