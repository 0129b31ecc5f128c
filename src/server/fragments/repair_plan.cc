#include "server/fragments/repair_plan.h"

#include <algorithm>
#include <array>
#include <optional>
#include <set>

namespace seamfs::fragments {
namespace {

template <typename Value>
using PerIndex = std::array<Value, kMaxDataCount + kMaxParityCount>;

PerIndex<uint32_t> count_intact_copies(const ListedStripe& stripe) {
  PerIndex<uint32_t> counts{};
  for (const ListedFragment& fragment : stripe.fragments) {
    if (!fragment.is_corrupt) ++counts[fragment.index];
  }
  return counts;
}

bool has_all_data(const ListedStripe& stripe) {
  const auto counts = count_intact_copies(stripe);
  return std::count(counts.begin(), counts.begin() + stripe.data_count, 0) == 0;
}

// The manifest has no checksums of parity, so other parity is no source for it if data suffices.
std::vector<TargetId> list_sources(const ListedStripe& stripe, std::optional<uint32_t> index) {
  const bool needs_parity = !has_all_data(stripe);
  std::vector<TargetId> sources;
  for (const ListedFragment& fragment : stripe.fragments) {
    if (!fragment.is_corrupt &&
        (needs_parity || fragment.index < stripe.data_count || fragment.index == index)) {
      sources.push_back(fragment.holder);
    }
  }
  return sources;
}

class RepairPlanner {
 public:
  RepairPlanner(const ListedStripe& stripe, const MemberTable& members, uint64_t seed)
      : stripe_(stripe), members_(members), seed_(seed) {}

  RepairPlan make_plan(bool is_sealed) {
    select_kept_fragments();
    RepairPlan plan;
    for (const ListedFragment& fragment : stripe_.fragments) {
      const auto& kept = kept_fragments_[fragment.index];
      if (kept && !kept->is_corrupt && kept->holder != fragment.holder) {
        plan.deletions.push_back(fragment.holder);
      }
    }
    const uint32_t missing_count = count_missing_fragments(stripe_);
    const bool is_decodable = missing_count <= stripe_.parity_count;
    bool is_complete = true;
    for (uint32_t index = 0; index < stripe_.data_count + stripe_.parity_count; ++index) {
      const auto& kept = kept_fragments_[index];
      // The writer of a stripe that is not sealed supplies its other fragments, or abandons it.
      if (kept ? !kept->is_corrupt : !is_sealed) continue;
      is_complete = false;
      const bool may_be_absent = !kept && missing_count <= members_.absent_domain_count;
      if (copy_counts_[index] == 0 && (!is_decodable || may_be_absent)) continue;
      if (index >= stripe_.data_count && !plan.rebuilds.empty() && !has_all_data(stripe_)) break;
      if (const auto destination = kept ? kept->holder : select_destination()) {
        plan.rebuilds.push_back({*destination, index, list_sources(stripe_, index)});
      }
    }
    if (is_complete) return plan;
    using enum RepairPlan::Condition;
    plan.condition = is_decodable ? kTooWide : kUndecodable;
    if (members_.absent_domain_count > 0) plan.condition = kUnknown;
    return plan;
  }

 private:
  // Keeps at most one fragment for each index and for each failure domain.
  void select_kept_fragments() {
    std::vector<ListedFragment> fragments = stripe_.fragments;
    std::ranges::sort(fragments, {}, [&](const ListedFragment& fragment) {
      return std::tuple(fragment.is_corrupt, copy_counts_[fragment.index], fragment.holder);
    });
    for (const ListedFragment& fragment : fragments) {
      const MemberTable::Member& member = members_.running_members.at(fragment.holder);
      if (member.is_leaving || kept_fragments_[fragment.index] || is_used(member.domain)) continue;
      kept_fragments_[fragment.index] = fragment;
      used_domains_.push_back(member.domain);
    }
  }

  [[nodiscard]] bool is_used(size_t domain) const {
    return std::ranges::count(used_domains_, domain) > 0;
  }

  std::optional<TargetId> select_destination() {
    std::map<uint64_t, TargetId> targets_by_weight_sum;
    uint64_t weight_sum = 0;
    for (const auto& [target, member] : members_.running_members) {
      if (member.is_leaving || is_used(member.domain) ||
          std::ranges::count(stripe_.fragments, target, &ListedFragment::holder) > 0) {
        continue;
      }
      weight_sum += std::max<uint32_t>(member.weight, 1);
      targets_by_weight_sum[weight_sum] = target;
    }
    if (weight_sum == 0) return std::nullopt;
    const TargetId target = targets_by_weight_sum.upper_bound(seed_ % weight_sum)->second;
    used_domains_.push_back(members_.running_members.at(target).domain);
    return target;
  }

  const ListedStripe& stripe_;
  const MemberTable& members_;
  const uint64_t seed_;
  const PerIndex<uint32_t> copy_counts_ = count_intact_copies(stripe_);
  PerIndex<std::optional<ListedFragment>> kept_fragments_;
  std::vector<size_t> used_domains_;
};

}  // namespace

MemberTable::MemberTable(const ClusterMap& map, const wire::StripeSet& set) {
  std::map<std::string_view, size_t> domains;
  std::set<size_t> absent_domains;
  for (const auto& member : set.members()) {
    const wire::Target& target = map.targets.at(member.target());
    const size_t domain = domains.try_emplace(target.host(), domains.size()).first->second;
    if (target.is_up()) {
      running_members[target.id()] = {domain, member.is_leaving(), member.weight()};
    } else if (!target.is_out()) {
      absent_domains.insert(domain);
    }
  }
  absent_domain_count = absent_domains.size();
}

RepairPlan plan_repair(const ListedStripe& stripe, const MemberTable& members, uint64_t epoch,
                       uint64_t seed) {
  return RepairPlanner(stripe, members, seed).make_plan(stripe.write_epoch != epoch);
}

RepairPlan plan_parity_check(const ListedStripe& stripe) {
  RepairPlan plan;
  if (!has_all_data(stripe)) return plan;
  for (const ListedFragment& fragment : stripe.fragments) {
    if (fragment.index < stripe.data_count) continue;
    plan.rebuilds.push_back({fragment.holder, fragment.index, list_sources(stripe, std::nullopt)});
  }
  return plan;
}

uint32_t count_missing_fragments(const ListedStripe& stripe) {
  const auto counts = count_intact_copies(stripe);
  return std::count(counts.begin(), counts.begin() + stripe.data_count + stripe.parity_count, 0);
}

}  // namespace seamfs::fragments
