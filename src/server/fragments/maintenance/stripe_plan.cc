#include "server/fragments/maintenance/stripe_plan.h"

#include <algorithm>
#include <array>
#include <bitset>

#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

using enum StripeAction::Kind;
using IndexSet = std::bitset<kMaxDataCount + kMaxParityCount>;
using Holders = std::array<const MemberTable::Member*, kMaxDataCount + kMaxParityCount>;

// A stripe is widened if it is this much larger than a new one with the same bytes.
// It exceeds the ratio of a stripe that its writer narrows to avoid the index members.
constexpr double kMaxSizeRatio = 1.08;
// Writers keep the disks closer than this at no cost, unless one is new or too slow.
constexpr float kMaxUtilizationDifference = 0.1F;
// Fuller disks have less time left for that, and are also balanced by their ratio.
constexpr float kMinRatioUtilization = 0.5F;
constexpr float kMaxUtilizationRatio = 1.08F;

IndexSet find_indexes(const ListedStripe& stripe, bool includes_corrupt) {
  IndexSet indexes;
  for (const ListedFragment& fragment : stripe.fragments) {
    if (includes_corrupt || !fragment.is_corrupt) indexes.set(fragment.index);
  }
  return indexes;
}

float compute_mean_utilization(const MemberTable& members) {
  float sum = 0;
  float count = 0;
  for (const auto& [target, member] : members.running_members) {
    if (member.is_leaving) continue;
    sum += member.utilization;
    ++count;
  }
  return sum / std::max(count, 1.0F);
}

// A destination above the mean would have to pass the bytes on.
bool is_worth_moving(const MemberTable::Member& source, const MemberTable::Member& destination,
                     float mean_utilization) {
  return destination.utilization < mean_utilization && !source.is_leaving &&
         !destination.is_leaving && destination.weight > 0 &&
         (source.utilization > destination.utilization + kMaxUtilizationDifference ||
          (source.utilization > kMinRatioUtilization &&
           source.utilization > kMaxUtilizationRatio * destination.utilization));
}

// Returns the indexes of which one must leave its holder before `member` may get a fragment (S2).
IndexSet find_conflicts(const Holders& holders, const MemberTable::Member& member,
                        uint32_t max_fragments_per_domain) {
  IndexSet indexes;
  for (size_t index = 0; index < holders.size(); ++index) {
    if (holders[index] == nullptr || holders[index]->domain != member.domain) continue;
    if (holders[index]->host == member.host) return IndexSet().set(index);
    indexes.set(index);
  }
  return indexes.count() < max_fragments_per_domain ? IndexSet() : indexes;
}

// Selects as many of a stripe's fragments as possible, with at most one for each index and host,
// and at most the set's limit for each failure domain. Intact fragments and emptier disks are
// preferred.
class KeptFragments {
 public:
  KeptFragments(const ListedStripe& stripe, const MemberTable& members)
      : max_fragments_per_domain_(members.max_fragments_per_domain) {
    for (const ListedFragment& fragment : stripe.fragments) {
      const MemberTable::Member& member = members.running_members.at(fragment.holder);
      if (!member.is_leaving) candidates_.push_back({&fragment, &member});
    }
    std::ranges::sort(candidates_, {}, [](const Candidate& candidate) {
      return std::tuple(candidate.fragment->is_corrupt, candidate.member->utilization,
                        candidate.fragment->holder);
    });
    for (const bool allows_corrupt : {false, true}) {
      for (uint32_t index = 0; index < stripe.get_width(); ++index) {
        IndexSet visited;
        if (find_fragment(index) == nullptr) assign_index(index, allows_corrupt, visited);
      }
    }
  }

  [[nodiscard]] const ListedFragment* find_fragment(uint32_t index) const {
    return fragments_[index];
  }

  // Returns the holder of each index, or null.
  [[nodiscard]] const Holders& get_holders() const { return holders_; }

 private:
  struct Candidate {
    const ListedFragment* fragment = nullptr;
    const MemberTable::Member* member = nullptr;
  };

  // Searches for an augmenting path of the matching. `index` has no fragment.
  bool assign_index(uint32_t index, bool allows_corrupt, IndexSet& visited) {
    visited.set(index);
    for (const Candidate& candidate : candidates_) {
      if (candidate.fragment->index != index ||
          (candidate.fragment->is_corrupt && !allows_corrupt)) {
        continue;
      }
      const IndexSet conflicts =
          find_conflicts(holders_, *candidate.member, max_fragments_per_domain_);
      set_fragment(index, candidate);
      if (conflicts.none()) return true;
      for (uint32_t other = 0; other < conflicts.size(); ++other) {
        if (!conflicts[other] || visited[other]) continue;
        const Candidate displaced{fragments_[other], holders_[other]};
        set_fragment(other, {});
        if (assign_index(other, /*allows_corrupt=*/false, visited)) return true;
        set_fragment(other, displaced);
      }
      set_fragment(index, {});
    }
    return false;
  }

  void set_fragment(uint32_t index, const Candidate& candidate) {
    fragments_[index] = candidate.fragment;
    holders_[index] = candidate.member;
  }

  const uint32_t max_fragments_per_domain_;
  std::vector<Candidate> candidates_;
  std::array<const ListedFragment*, kMaxDataCount + kMaxParityCount> fragments_{};
  Holders holders_{};
};

class StripePlanner {
 public:
  StripePlanner(const StripeState& state, const MemberTable& members, uint64_t seed)
      : state_(state), members_(members), seed_(seed) {}

  StripeAction plan_action() {
    if (stripe_.fragments.empty()) return {kKeep};
    if (state_.liveness && state_.liveness->live_bytes == 0) {
      if (!state_.liveness->may_have_lost_references) return {kDeleteStripe};
      if (has_irreparable_fragment()) return {kDeleteCorruptFragments};
      return {.kind = kKeep,
              .needs_leaving_member =
                  state_.goal == wire::MaintenanceTask::REPAIR && needs_leaving_member()};
    }
    switch (state_.goal) {
      case wire::MaintenanceTask::SCRUB:
        return plan_parity_check();
      case wire::MaintenanceTask::COLLECT:
        return plan_collection();
      case wire::MaintenanceTask::BALANCE:
        return plan_move();
      case wire::MaintenanceTask::COMPLETE:
        return plan_completion();
      default:
        return needs_repair(stripe_, members_) ? plan_repair() : plan_duplicate_deletion();
    }
  }

 private:
  StripeAction plan_completion() {
    if (is_complete()) return plan_duplicate_deletion();
    // Within an epoch, only an absent member can have a fragment that the listing lacks.
    const size_t max_durable_count =
        find_indexes(stripe_, /*includes_corrupt=*/true).count() + members_.absent_domain_count;
    if (stripe_.write_epoch == members_.epoch &&
        max_durable_count < count_required_fragments(stripe_.data_count, stripe_.parity_count)) {
      return {.kind = kKeep, .is_unfinished = true};
    }
    StripeAction action = plan_repair();
    if (action.kind != kWaitForMember) return action;
    return plan_destination_release().value_or(std::move(action));
  }

  // A resent fragment may occupy the only failure domain that could take the missing one. The kept
  // fragments alone must suffice for the acknowledgement (S2).
  [[nodiscard]] std::optional<StripeAction> plan_destination_release() const {
    uint32_t kept_count = 0;
    for (uint32_t index = 0; index < stripe_.get_width(); ++index) {
      const ListedFragment* kept = kept_.find_fragment(index);
      if (kept != nullptr && kept->is_corrupt) return std::nullopt;
      if (kept != nullptr) ++kept_count;
    }
    if (kept_count < count_required_fragments(stripe_.data_count, stripe_.parity_count)) {
      return std::nullopt;
    }
    for (const ListedFragment& fragment : stripe_.fragments) {
      const MemberTable::Member& member = members_.running_members.at(fragment.holder);
      const ListedFragment* kept = kept_.find_fragment(fragment.index);
      if (kept != nullptr && !member.is_leaving && has_free_slot(kept_.get_holders(), member)) {
        return StripeAction{kDeleteDuplicate, {}, fragment.holder, kept->holder};
      }
    }
    return std::nullopt;
  }

  StripeAction plan_repair() {
    if (auto rebuilds = plan_rebuilds(); !rebuilds.empty()) return {kRebuild, std::move(rebuilds)};
    if (members_.absent_domain_count > 0) {
      return {is_decodable() || SEAMFS_RULE("S4.keep") ? kWaitForMember : kDeleteStripe};
    }
    if (!state_.liveness) return {kClose};
    // The corrupt parts of an undecodable stripe may hold only dead bytes.
    const bool has_dead_bytes = state_.liveness->live_bytes < state_.liveness->total_bytes;
    if (!is_decodable() && (state_.has_written || !has_dead_bytes || !allows_replacement())) {
      return {.kind = kReportLoss, .needs_leaving_member = needs_leaving_member()};
    }
    if (!allows_replacement()) return {kWaitForDisk};
    return {state_.has_written ? kWaitForMember : kRewrite};
  }

  std::vector<StripeAction::Rebuild> plan_rebuilds() {
    // Corrupt fragments may be intact at different positions.
    const bool may_be_decodable =
        is_decodable() ||
        (!state_.has_failed_decoding && SEAMFS_RULE("S4.partial_sources") &&
         find_indexes(stripe_, /*includes_corrupt=*/true).count() >= stripe_.data_count);
    // A completion waits neither for the writer nor for an absent member, which may never have had
    // the fragment.
    const bool may_wait = state_.goal != wire::MaintenanceTask::COMPLETE;
    const bool awaits_writer = may_wait && stripe_.write_epoch == members_.epoch;
    std::vector<StripeAction::Rebuild> rebuilds;
    for (uint32_t index = 0; index < stripe_.get_width(); ++index) {
      const ListedFragment* kept = kept_.find_fragment(index);
      if (kept != nullptr ? !kept->is_corrupt : awaits_writer) continue;
      const bool is_parity = index >= stripe_.data_count;
      const bool may_be_absent = may_wait && kept == nullptr &&
                                 count_missing_fragments(stripe_) <= members_.absent_domain_count;
      if (!intact_indexes_[index] &&
          (may_be_absent || !(is_parity ? is_decodable() : may_be_decodable))) {
        continue;
      }
      if (is_parity && !rebuilds.empty() && !has_all_data()) break;
      if (const auto destination = kept != nullptr ? kept->holder : select_destination(index)) {
        rebuilds.push_back({*destination, index, list_sources(index)});
      }
    }
    return rebuilds;
  }

  [[nodiscard]] StripeAction plan_duplicate_deletion() const {
    if (!is_complete()) return {kKeep};
    for (const ListedFragment& fragment : stripe_.fragments) {
      const TargetId kept_holder = kept_.find_fragment(fragment.index)->holder;
      if (kept_holder != fragment.holder)
        return {kDeleteDuplicate, {}, fragment.holder, kept_holder};
    }
    return {kKeep};
  }

  [[nodiscard]] StripeAction plan_parity_check() const {
    StripeAction action;
    if (state_.has_written || !has_all_data()) return action;
    for (const ListedFragment& fragment : stripe_.fragments) {
      if (fragment.index < stripe_.data_count) continue;
      action.kind = kRebuild;
      action.rebuilds.push_back({fragment.holder, fragment.index, list_sources(std::nullopt)});
    }
    return action;
  }

  [[nodiscard]] StripeAction plan_collection() const {
    if (!state_.liveness) return {kClose};
    const auto live = static_cast<double>(state_.liveness->live_bytes);
    const double dead = static_cast<double>(state_.liveness->total_bytes) - live;
    // While a member is absent, the new stripe may be narrower and take more space.
    const double max_dead_ratio = members_.absent_domain_count > 0 ? 1 : state_.max_dead_ratio;
    const bool allows_rewrite =
        !state_.has_written && !state_.liveness->may_have_lost_references && allows_replacement();
    if (!allows_rewrite || (dead <= live * max_dead_ratio && !is_narrow())) return {kKeep};
    return {state_.liveness->has_absent_backup ? kWaitForMember : kRewrite};
  }

  // The source is then a duplicate on a fuller disk.
  StripeAction plan_move() {
    if (!is_complete()) return {kKeep};
    if (state_.has_written || stripe_.fragments.size() > stripe_.get_width()) {
      return plan_duplicate_deletion();
    }
    // The choice is random among the fuller holders, because the utilizations are not current.
    std::vector<const ListedFragment*> sources;
    sources.reserve(stripe_.fragments.size());
    for (const ListedFragment& fragment : stripe_.fragments) sources.push_back(&fragment);
    const auto get_utilization = [this](const ListedFragment* fragment) {
      return members_.running_members.at(fragment->holder).utilization;
    };
    const float limit = 0.99F * get_utilization(std::ranges::max(sources, {}, get_utilization));
    std::erase_if(sources, [&](const auto* fragment) { return get_utilization(fragment) < limit; });
    const ListedFragment* source = sources[(seed_ >> 32) % sources.size()];
    const auto destination = select_destination(source->index, source);
    if (!destination) return {kKeep};
    return {kRebuild, {{*destination, source->index, {source->holder}}}};
  }

  // `moved` is null, or the fragment that the new one replaces.
  std::optional<TargetId> select_destination(uint32_t index,
                                             const ListedFragment* moved = nullptr) {
    planned_holders_[index] = nullptr;
    std::map<uint64_t, TargetId> targets_by_weight_sum;
    uint64_t weight_sum = 0;
    std::optional<TargetId> worker;
    const float mean_utilization = compute_mean_utilization(members_);
    for (const auto& [target, member] : members_.running_members) {
      if (member.is_leaving || !has_free_slot(planned_holders_, member) ||
          std::ranges::count(state_.full_targets, target) > 0 ||
          std::ranges::count(stripe_.fragments, target, &ListedFragment::holder) > 0 ||
          (moved != nullptr && !is_worth_moving(members_.running_members.at(moved->holder), member,
                                                mean_utilization))) {
        continue;
      }
      if (target == state_.worker && member.weight > 0) worker = target;
      weight_sum += std::max<uint32_t>(member.weight, 1);
      targets_by_weight_sum[weight_sum] = target;
    }
    if (weight_sum == 0) return std::nullopt;
    const TargetId target =
        worker.value_or(targets_by_weight_sum.upper_bound(seed_ % weight_sum)->second);
    planned_holders_[index] = &members_.running_members.at(target);
    return target;
  }

  [[nodiscard]] bool has_free_slot(const Holders& holders,
                                   const MemberTable::Member& member) const {
    return find_conflicts(holders, member, members_.max_fragments_per_domain).none();
  }

  // The manifest has no checksums of parity, so other parity is no source for it if data suffices.
  [[nodiscard]] std::vector<TargetId> list_sources(std::optional<uint32_t> index) const {
    const bool needs_parity = !has_all_data();
    std::vector<TargetId> sources;
    for (const ListedFragment& fragment : stripe_.fragments) {
      if ((!fragment.is_corrupt || !is_decodable()) &&
          (needs_parity || fragment.index < stripe_.data_count || fragment.index == index)) {
        sources.push_back(fragment.holder);
      }
    }
    return sources;
  }

  [[nodiscard]] bool is_complete() const {
    for (uint32_t index = 0; index < stripe_.get_width(); ++index) {
      const ListedFragment* kept = kept_.find_fragment(index);
      if (kept == nullptr || kept->is_corrupt) return false;
    }
    return true;
  }

  // False if the other members' fragments are decodable after one more failure.
  [[nodiscard]] bool needs_leaving_member() const {
    IndexSet indexes;
    for (const ListedFragment& fragment : stripe_.fragments) {
      if (!fragment.is_corrupt && !members_.running_members.at(fragment.holder).is_leaving) {
        indexes.set(fragment.index);
      }
    }
    return indexes.count() <= stripe_.data_count &&
           (indexes != intact_indexes_ || members_.has_interrupted_drain);
  }

  [[nodiscard]] bool is_narrow() const {
    const uint64_t byte_count = state_.liveness->live_bytes;
    const auto data_count = static_cast<uint32_t>(
        std::min<uint64_t>(members_.max_data_count, byte_count / members_.min_fragment_bytes));
    const double parity_count = stripe_.parity_count;
    return members_.absent_domain_count == 0 && data_count > 0 &&
           stripe::compute_min_data_count(byte_count, data_count) > stripe_.data_count &&
           1 + parity_count / stripe_.data_count > kMaxSizeRatio * (1 + parity_count / data_count);
  }

  // True if the stripe has a corrupt fragment that nothing can repair, so that its disk would be
  // reported as damaged without end, and was never acknowledged. Otherwise the intact extents of
  // that fragment may be the only copy of bytes to which a missing disk refers.
  [[nodiscard]] bool has_irreparable_fragment() const {
    const size_t max_durable_count =
        find_indexes(stripe_, /*includes_corrupt=*/true).count() + stripe_.parity_count;
    const bool is_unfinished =
        max_durable_count < count_required_fragments(stripe_.data_count, stripe_.parity_count) ||
        !SEAMFS_RULE("S4.unfinished");
    return state_.goal == wire::MaintenanceTask::REPAIR && members_.absent_domain_count == 0 &&
           !members_.has_lost_disks && !is_decodable() && is_unfinished &&
           std::ranges::any_of(stripe_.fragments, &ListedFragment::is_corrupt) &&
           SEAMFS_RULE("S4.irreparable");
  }

  [[nodiscard]] bool allows_replacement() const {
    return !state_.liveness->may_supersede_absent_disk || !SEAMFS_RULE("S6.absent_disk");
  }
  [[nodiscard]] bool is_decodable() const { return intact_indexes_.count() >= stripe_.data_count; }
  [[nodiscard]] bool has_all_data() const {
    return (~intact_indexes_ << (intact_indexes_.size() - stripe_.data_count)).none();
  }

  const StripeState& state_;
  const MemberTable& members_;
  const uint64_t seed_;
  const ListedStripe& stripe_ = state_.stripe;
  const IndexSet intact_indexes_ = find_indexes(stripe_, /*includes_corrupt=*/false);
  const KeptFragments kept_{stripe_, members_};
  Holders planned_holders_ = kept_.get_holders();  // With this action's destinations.
};

}  // namespace

StripeAction plan_stripe_action(const StripeState& state, const MemberTable& members,
                                uint64_t seed) {
  return StripePlanner(state, members, seed).plan_action();
}

bool needs_repair(const ListedStripe& stripe, const MemberTable& members) {
  const KeptFragments kept_fragments(stripe, members);
  for (uint32_t index = 0; index < stripe.get_width(); ++index) {
    const ListedFragment* kept = kept_fragments.find_fragment(index);
    if (kept != nullptr ? kept->is_corrupt : stripe.write_epoch != members.epoch) return true;
  }
  return false;
}

uint32_t count_missing_fragments(const ListedStripe& stripe) {
  return stripe.get_width() - find_indexes(stripe, /*includes_corrupt=*/false).count();
}

bool is_unbalanced(const MemberTable& members) {
  const float mean_utilization = compute_mean_utilization(members);
  for (const auto& [source_target, source] : members.running_members) {
    for (const auto& [target, destination] : members.running_members) {
      if (is_worth_moving(source, destination, mean_utilization)) return true;
    }
  }
  return false;
}

}  // namespace seamfs::fragments
