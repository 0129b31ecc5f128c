// Checks plan_stripe_action() for every placement of a 2 + 2 stripe on five members.
#include "server/fragments/maintenance/stripe_plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace seamfs::fragments {
namespace {

using enum StripeAction::Kind;
using wire::MaintenanceTask;

constexpr uint32_t kWidth = 4;
constexpr TargetId kMemberCount = 5;
constexpr uint64_t kEpoch = 7;

MemberTable make_members() {
  MemberTable members;
  members.epoch = kEpoch;
  members.max_data_count = 2;
  for (TargetId target = 0; target < kMemberCount; ++target) {
    members.running_members[target] = {
        .domain = target, .weight = 1, .utilization = 0.2F * static_cast<float>(target * 2 % 5)};
  }
  return members;
}

std::vector<MemberTable> list_member_tables() {
  std::vector<MemberTable> tables(4, make_members());
  tables[1].running_members[1].domain = 0;
  tables[2].running_members[2].is_leaving = true;
  tables[3].absent_domain_count = 1;
  // A rack of three hosts and one of two; a rack of two hosts, of which one has two disks.
  for (const bool has_shared_host : {false, true}) {
    MemberTable& racks = tables.emplace_back(make_members());
    racks.max_fragments_per_domain = 2;
    for (auto& [target, member] : racks.running_members) {
      member.domain = target / 3;
      member.host = has_shared_host && target == 1 ? 0 : target;
    }
  }
  return tables;
}

// Each member has nothing, or an intact or corrupt fragment of any index.
std::vector<ListedStripe> list_placements() {
  std::vector<ListedStripe> stripes{
      {.write_epoch = kEpoch - 1, .data_count = 2, .parity_count = 2}};
  for (TargetId target = 0; target < kMemberCount; ++target) {
    for (size_t position = stripes.size(); position-- > 0;) {
      for (uint32_t value = 0; value < 2 * kWidth; ++value) {
        ListedStripe stripe = stripes[position];
        stripe.fragments.push_back({target, value % kWidth, value >= kWidth});
        stripes.push_back(std::move(stripe));
      }
    }
  }
  return stripes;
}

// Searches all subsets of the fragments.
bool is_complete(const ListedStripe& stripe, const MemberTable& members) {
  for (uint32_t subset = 0; subset < 1U << stripe.fragments.size(); ++subset) {
    if (std::popcount(subset) != kWidth) continue;
    uint32_t indexes = 0;
    uint32_t hosts = 0;
    std::array<uint32_t, kMemberCount> domain_counts{};
    for (size_t position = 0; position < stripe.fragments.size(); ++position) {
      const ListedFragment& fragment = stripe.fragments[position];
      const MemberTable::Member& member = members.running_members.at(fragment.holder);
      if ((subset >> position & 1) == 0 || fragment.is_corrupt || member.is_leaving) continue;
      indexes |= 1U << fragment.index;
      hosts |= 1U << (member.domain * kMemberCount + member.host);
      ++domain_counts[member.domain];
    }
    if (std::popcount(indexes) == kWidth && std::popcount(hosts) == kWidth &&
        std::ranges::max(domain_counts) <= members.max_fragments_per_domain) {
      return true;
    }
  }
  return false;
}

const ListedFragment* find_fragment(const ListedStripe& stripe, TargetId holder) {
  const auto found = std::ranges::find(stripe.fragments, holder, &ListedFragment::holder);
  return found == stripe.fragments.end() ? nullptr : &*found;
}

void erase_fragment(ListedStripe& stripe, TargetId holder) {
  std::erase_if(stripe.fragments, [&](const auto& fragment) { return fragment.holder == holder; });
}

// A corrupt fragment counts as entirely unreadable.
void apply_rebuilds(const StripeAction& action, const MemberTable& members, StripeState& state) {
  const ListedStripe before = state.stripe;
  for (const auto& [destination, index, sources] : action.rebuilds) {
    const ListedFragment* replaced = find_fragment(state.stripe, destination);
    ASSERT_TRUE(replaced == nullptr || replaced->index == index);
    ASSERT_TRUE(replaced != nullptr || !members.running_members.at(destination).is_leaving);
    std::set<uint32_t> indexes;
    for (const TargetId source : sources) {
      const ListedFragment* fragment = find_fragment(before, source);
      ASSERT_NE(fragment, nullptr);
      if (!fragment->is_corrupt) indexes.insert(fragment->index);
    }
    if (indexes.contains(index) || indexes.size() >= before.data_count) {
      erase_fragment(state.stripe, destination);
      state.stripe.fragments.push_back({destination, index});
    } else {
      ASSERT_GT(count_missing_fragments(before), before.parity_count);
      state.has_failed_decoding = true;
    }
  }
  state.has_written |=
      state.goal != MaintenanceTask::REPAIR && state.goal != MaintenanceTask::COMPLETE;
}

// Executes a task's actions and checks the precondition of each. Returns the last one in `kind`.
void run_task(StripeState& state, const MemberTable& members, const Liveness& liveness,
              StripeAction::Kind& kind) {
  for (uint64_t step = 0; step < 12; ++step) {
    const StripeAction action = plan_stripe_action(state, members, step);
    kind = action.kind;
    if (kind == kClose) {
      state.liveness = liveness;
    } else if (kind == kRebuild) {
      apply_rebuilds(action, members, state);
    } else if (kind == kDeleteDuplicate) {
      const ListedFragment* kept = find_fragment(state.stripe, action.kept_holder);
      const ListedFragment* duplicate = find_fragment(state.stripe, action.duplicate_holder);
      ASSERT_TRUE(kept != nullptr && duplicate != nullptr && kept != duplicate);
      ASSERT_TRUE(kept->index == duplicate->index && !kept->is_corrupt);
      erase_fragment(state.stripe, action.duplicate_holder);
      ASSERT_TRUE(is_complete(state.stripe, members));
    } else if (kind == kDeleteCorruptFragments) {
      ASSERT_TRUE(state.liveness && state.liveness->live_bytes == 0);
      ASSERT_EQ(members.absent_domain_count, 0);
      std::erase_if(state.stripe.fragments, std::mem_fn(&ListedFragment::is_corrupt));
    } else if (kind == kRewrite) {
      ASSERT_TRUE(state.liveness && !liveness.may_supersede_absent_disk);
      state.has_written = true;
      if (count_missing_fragments(state.stripe) > state.stripe.parity_count) continue;
      state.liveness = Liveness{0, liveness.total_bytes, liveness.may_have_lost_references};
    } else {
      if (kind != kDeleteStripe) return;
      ASSERT_TRUE(state.liveness && state.liveness->live_bytes == 0);
      ASSERT_FALSE(liveness.may_have_lost_references);
      return;
    }
  }
  FAIL() << "the task does not end";
}

constexpr std::array<Liveness, 5> kAnswers{
    {{8, 8}, {2, 8}, {0, 8}, {0, 8, true, false}, {2, 8, false, true}}};

TEST(StripePlanTest, RepairEndsWithACompleteStripeOrAValidReason) {
  const std::vector<ListedStripe> stripes = list_placements();
  for (const MemberTable& members : list_member_tables()) {
    for (size_t position = 1; position < stripes.size(); ++position) {
      for (const Liveness& liveness : kAnswers) {
        StripeState state{stripes[position]};
        StripeAction::Kind kind = kKeep;
        run_task(state, members, liveness, kind);
        const uint32_t missing_count = count_missing_fragments(state.stripe);
        EXPECT_LE(missing_count, count_missing_fragments(stripes[position]));
        EXPECT_TRUE(
            kind != kKeep || (state.liveness && liveness.may_have_lost_references) ||
            (is_complete(state.stripe, members) && state.stripe.fragments.size() == kWidth));
        // A stripe with data_count indexes may have been acknowledged, and loses no fragment.
        std::set<uint32_t> indexes;
        for (const auto& fragment : stripes[position].fragments) indexes.insert(fragment.index);
        EXPECT_TRUE(
            kind != kKeep || missing_count <= 2 ||
            (indexes.size() >= state.stripe.data_count
                 ? state.stripe.fragments.size() >= stripes[position].fragments.size()
                 : std::ranges::none_of(state.stripe.fragments, &ListedFragment::is_corrupt)));
        EXPECT_TRUE(kind != kReportLoss || (missing_count > 2 && liveness.live_bytes > 0));
        EXPECT_TRUE(kind != kWaitForMember || members.absent_domain_count > 0);
        EXPECT_TRUE(kind != kWaitForDisk || liveness.may_supersede_absent_disk);
        ASSERT_FALSE(HasFailure()) << "position=" << position;
        if (!state.liveness) break;
      }
    }
  }
}

TEST(StripePlanTest, OtherTasksNeverReduceTheRedundancyOfAStripeThatStays) {
  const MemberTable members = list_member_tables()[1];
  for (ListedStripe stripe : list_placements()) {
    stripe.write_epoch = kEpoch;
    for (const Goal goal :
         {MaintenanceTask::REPAIR, MaintenanceTask::SCRUB, MaintenanceTask::COLLECT,
          MaintenanceTask::BALANCE, MaintenanceTask::COMPLETE}) {
      for (const Liveness& liveness : kAnswers) {
        StripeState state{stripe, goal, 0.5};
        StripeAction::Kind kind = kKeep;
        run_task(state, members, liveness, kind);
        EXPECT_LE(count_missing_fragments(state.stripe), count_missing_fragments(stripe));
        EXPECT_GE(is_complete(state.stripe, members), is_complete(stripe, members));
        ASSERT_FALSE(HasFailure()) << "goal=" << goal;
        if (!state.liveness) break;
      }
    }
  }
}

TEST(StripePlanTest, CompletesOnlyAStripeThatMayHaveBeenAcknowledged) {
  MemberTable members = make_members();
  StripeState state{{{}, kEpoch, 2, 3, {{0, 0}, {1, 1}, {2, 2}}}, MaintenanceTask::COMPLETE};
  EXPECT_TRUE(plan_stripe_action(state, members, 0).is_unfinished);
  members.absent_domain_count = 1;
  EXPECT_EQ(plan_stripe_action(state, members, 0).rebuilds.size(), 2);
  state.stripe.fragments.push_back({3, 3});
  EXPECT_EQ(plan_stripe_action(state, members, 0).rebuilds.size(), 1);
  state.goal = MaintenanceTask::REPAIR;
  EXPECT_EQ(plan_stripe_action(state, members, 0).kind, kKeep);
}

TEST(StripePlanTest, CompletionReplacesADuplicateInTheLastRunningDomain) {
  MemberTable members = make_members();
  members.absent_domain_count = 1;
  StripeState state{{{}, kEpoch, 2, 3, {{0, 0}, {1, 1}, {2, 2}, {3, 3}, {4, 0}}},
                    MaintenanceTask::COMPLETE};
  const StripeAction deletion = plan_stripe_action(state, members, 0);
  ASSERT_EQ(deletion.kind, kDeleteDuplicate);
  EXPECT_EQ(deletion.duplicate_holder, 4);
  EXPECT_EQ(deletion.kept_holder, 0);

  StripeState corrupt_state = state;
  corrupt_state.stripe.fragments[1].is_corrupt = true;
  EXPECT_EQ(plan_stripe_action(corrupt_state, members, 0).kind, kRebuild);
  StripeState unacknowledged_state = state;
  unacknowledged_state.stripe.fragments[3].index = 1;
  EXPECT_EQ(plan_stripe_action(unacknowledged_state, members, 0).kind, kWaitForMember);

  erase_fragment(state.stripe, deletion.duplicate_holder);
  apply_rebuilds(plan_stripe_action(state, members, 0), members, state);
  EXPECT_EQ(count_missing_fragments(state.stripe), 0);
}

TEST(StripePlanTest, MovesAFragmentFromTheFullestHolder) {
  const MemberTable members = make_members();
  StripeState state{{{}, 0, 2, 2, {{1, 0}, {2, 1}, {3, 2}, {4, 3}}}, MaintenanceTask::BALANCE};
  StripeAction::Kind kind = kKeep;
  run_task(state, members, {}, kind);
  EXPECT_EQ(state.stripe.fragments, (std::vector<ListedFragment>{{1, 0}, {3, 2}, {4, 3}, {0, 1}}));
}

TEST(StripePlanTest, WidensAStripeOnlyIfThatSavesSpace) {
  MemberTable members = make_members();
  members.min_fragment_bytes = 100;
  const auto plan_kind = [&](uint32_t data_count, uint32_t max_data_count, uint64_t byte_count) {
    members.max_data_count = max_data_count;
    const StripeState state{{{}, 0, data_count, 3, {{0, 0}}},
                            MaintenanceTask::COLLECT,
                            0.5,
                            Liveness{byte_count, byte_count}};
    return plan_stripe_action(state, members, 0).kind;
  };
  EXPECT_EQ(plan_kind(4, 8, 1000), kRewrite);
  EXPECT_EQ(plan_kind(4, 8, 499), kKeep);
  EXPECT_EQ(plan_kind(8, 10, 1000), kKeep);
  members.absent_domain_count = 1;
  EXPECT_EQ(plan_kind(4, 8, 1000), kKeep);
}

}  // namespace
}  // namespace seamfs::fragments
