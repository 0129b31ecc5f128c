#include "shared/placement/stripe_set_planner.h"

#include <set>

namespace seamfs {
namespace {

using Sets = std::map<StripeSetId, wire::StripeSet>;

constexpr size_t kMinHostCount = 4;  // For 2 + 2 fragments.
constexpr size_t kMinDataCount = 2;
// With more failure domains, two parity fragments have more fatal triples than three replicas. See
// journal/decisions/parity-count.md.
constexpr size_t kMaxHostCountForTwoParities = 6;
constexpr uint32_t kDefaultWeight = 100;

bool is_eligible(const wire::Target& target) { return !target.is_out() && !target.is_draining(); }

// Returns the failure domain of each member that is not leaving.
std::multiset<std::string_view> list_hosts(const ClusterMap& map, const wire::StripeSet& set) {
  std::multiset<std::string_view> hosts;
  for (const auto& member : set.members()) {
    const wire::Target& target = map.targets.at(member.target());
    if (is_eligible(target)) hosts.insert(target.host());
  }
  return hosts;
}

size_t count_distinct(const std::multiset<std::string_view>& hosts) {
  return std::set(hosts.begin(), hosts.end()).size();
}

bool has_member(const wire::StripeSet& set, TargetId target) {
  return std::ranges::count(set.members(), target, &wire::StripeSet::Member::target) > 0;
}

void add_member(wire::StripeSet& set, TargetId target) {
  wire::StripeSet::Member& member = *set.add_members();
  member.set_target(target);
  member.set_weight(kDefaultWeight);
}

// Only a drain lowers the count: failures reduce k instead.
uint32_t choose_parity_count(const ClusterMap& map) {
  const bool has_three = std::ranges::any_of(map.stripe_sets, [](const auto& entry) {
    return !entry.second.is_retired() && entry.second.parity_count() >= 3;
  });
  std::set<std::string_view> hosts;
  for (const auto& [id, target] : map.targets) {
    if (has_three ? !target.is_draining() : is_eligible(target)) hosts.insert(target.host());
  }
  return hosts.size() > kMaxHostCountForTwoParities ? 3 : 2;
}

class SetPlanner {
 public:
  SetPlanner(const ClusterMap& map, const StripeOptions& options, const SpaceTable& space)
      : map_(map),
        options_(options),
        space_(space),
        parity_count_(options.parity_count != 0 ? options.parity_count : choose_parity_count(map)),
        sets_(map.stripe_sets) {
    std::set<std::string_view> hosts;
    for (const auto& [id, target] : map.targets) {
      if (!is_eligible(target)) continue;
      eligible_targets_.push_back(&target);
      hosts.insert(target.host());
    }
    host_count_ = hosts.size();
    std::ranges::stable_sort(eligible_targets_, {}, &wire::Target::host);
  }

  std::vector<wire::StripeSet> plan_changes(Revision revision) {
    assign_new_targets();
    if (!options_.is_enabled || needs_partition()) partition_targets(revision);
    const double median_fill = compute_median_fill(map_, space_);
    std::vector<wire::StripeSet> changes;
    for (auto& [id, set] : sets_) {
      if (set.is_retired()) replace_leaving_members(set);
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
  [[nodiscard]] size_t get_desired_set_count() const {
    return std::max<size_t>(eligible_targets_.size() / options_.min_set_size, 1);
  }

  // Each joins the set with the fewest targets on its host, and then the smallest.
  void assign_new_targets() {
    std::set<TargetId> assigned;
    for (const auto& [id, set] : sets_) {
      if (set.is_retired()) continue;
      for (const auto& member : set.members()) assigned.insert(member.target());
    }
    for (const wire::Target* target : eligible_targets_) {
      if (assigned.contains(target->id())) continue;
      std::vector<std::tuple<size_t, size_t, StripeSetId>> costs;
      for (const auto& [id, set] : sets_) {
        if (set.is_retired()) continue;
        const auto hosts = list_hosts(map_, set);
        costs.emplace_back(hosts.count(target->host()), hosts.size(), id);
      }
      if (costs.empty()) return;
      add_member(sets_.at(std::get<2>(std::ranges::min(costs))), target->id());
    }
  }

  [[nodiscard]] bool needs_partition() const {
    std::vector<size_t> sizes;
    for (const auto& [id, set] : sets_) {
      if (!set.is_retired()) sizes.push_back(list_hosts(map_, set).size());
    }
    return sizes.empty() || std::ranges::max(sizes) >= 2 * options_.min_set_size ||
           (sizes.size() > 1 && std::ranges::min(sizes) * 4 < 3 * options_.min_set_size);
  }

  // No stored byte moves: the old sets keep their stripes and get no new ones.
  void partition_targets(Revision revision) {
    for (auto& [id, set] : sets_) set.set_is_retired(true);
    if (!options_.is_enabled || host_count_ < kMinHostCount) return;
    // A recovery skips 2^40 revisions, and thereby the IDs that a lost history may have used (M5).
    const auto first_id =
        std::max<StripeSetId>(sets_.empty() ? 0 : sets_.rbegin()->first + 1, revision >> 32);
    for (size_t index = 0; index < eligible_targets_.size(); ++index) {
      const StripeSetId id = first_id + index % get_desired_set_count();
      sets_[id].set_id(id);
      add_member(sets_[id], eligible_targets_[index]->id());
    }
  }

  // Keeps as many failure domains as the set's widest stripes need, and a spare.
  void replace_leaving_members(wire::StripeSet& set) const {
    auto hosts = list_hosts(map_, set);
    for (size_t step = 0;
         step < eligible_targets_.size() && count_distinct(hosts) <= set.max_width(); ++step) {
      const wire::Target& target = *eligible_targets_[(set.id() + step) % eligible_targets_.size()];
      if (hosts.contains(target.host()) || has_member(set, target.id())) continue;
      add_member(set, target.id());
      hosts.insert(target.host());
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
    const size_t host_count = count_distinct(list_hosts(map_, set));
    set.set_parity_count(parity_count_);
    const size_t reserved_count = parity_count_ + options_.spare_domain_count;
    set.set_max_data_count(
        std::min<uint32_t>(options_.max_data_count,
                           std::max(host_count, reserved_count + kMinDataCount) - reserved_count));
    set.set_min_stripe_bytes(options_.min_stripe_bytes);
    set.set_min_fragment_bytes(options_.min_fragment_bytes);
    const auto width = std::min<uint32_t>(set.max_data_count() + set.parity_count(), host_count);
    set.set_max_width(std::max(set.max_width(), width));
  }

  const ClusterMap& map_;
  const StripeOptions& options_;
  const SpaceTable& space_;
  const uint32_t parity_count_;
  Sets sets_;
  std::vector<const wire::Target*> eligible_targets_;  // Ordered by host.
  size_t host_count_ = 0;
};

}  // namespace

std::vector<wire::StripeSet> plan_stripe_sets(const ClusterMap& map, const StripeOptions& options,
                                              Revision revision, const SpaceTable& space) {
  return SetPlanner(map, options, space).plan_changes(revision);
}

}  // namespace seamfs
