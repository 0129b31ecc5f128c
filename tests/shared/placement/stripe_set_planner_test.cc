#include <gtest/gtest.h>

#include <set>

#include "shared/cluster/fragment_slots.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/cluster/stripe_set_share.h"
#include "shared/placement/layout_planner.h"
#include "shared/placement/planned_sets.h"

namespace seamfs {
namespace {

TEST(StripeSetPlannerTest, FirstSetNeedsFourFailureDomains) {
  PlannedSets cluster(3);
  EXPECT_TRUE(cluster.map.stripe_sets.empty());
  cluster.add_server();
  cluster.apply_plans();
  EXPECT_EQ(cluster.get_newest_set().members_size(), 4);
  EXPECT_EQ(cluster.get_newest_set().repaired_epoch(), cluster.get_newest_set().epoch());
}

TEST(StripeSetPlannerTest, SetsCoverTargetsEvenlyAndAreStable) {
  for (const uint32_t server_count : {6, 7, 12, 24, 39, 40, 80, 320}) {
    PlannedSets cluster(server_count);
    std::multiset<TargetId> members;
    for (const auto& [id, set] : cluster.map.stripe_sets) {
      EXPECT_EQ(set.parity_count(), server_count == 6 ? 2 : 3);
      EXPECT_GE(set.members_size(), std::min(server_count, 17U));
      EXPECT_LT(set.members_size(), 2 * cluster.options.min_set_size);
      std::set<TargetId> own_members;
      for (const auto& member : set.members()) own_members.insert(member.target());
      EXPECT_EQ(own_members.size(), set.members_size());
      members.insert(own_members.begin(), own_members.end());
    }
    for (const auto& [id, target] : cluster.map.targets) {
      EXPECT_EQ(members.count(id), server_count < 40 ? 1 : 16);
    }
    EXPECT_EQ(cluster.apply_plans(), 0);
  }
}

TEST(StripeSetPlannerTest, RebuildOfAServerIsSpreadOverTheCluster) {
  for (const auto& [server_count, rack_count, disk_count, min_speedup] :
       {std::tuple{40U, 0U, 1U, 1.8},
        {80U, 0U, 1U, 2.7},
        {120U, 0U, 1U, 3.6},
        {120U, 6U, 1U, 3.1},
        {250U, 0U, 1U, 4.8},
        {250U, 0U, 8U, 7.2},
        {250U, 10U, 8U, 6.1}}) {
    const PlannedSets cluster(server_count, rack_count, disk_count);
    double share_sum = 0;
    for (ServerId server = 0; server < server_count; ++server) {
      share_sum += cluster.compute_busiest_share(server);
    }
    fmt::print("servers={} racks={} disks={} speedup={:.2f}\n", server_count, rack_count,
               disk_count, server_count / share_sum);
    EXPECT_GE(server_count / share_sum, min_speedup);
  }
}

TEST(StripeSetPlannerTest, MapIsBoundedAndOutlastsARackAndGrowthAt2000Disks) {
  PlannedSets cluster(250, 10, 8);
  const auto expect_400_full_sets = [&cluster] {
    EXPECT_EQ(cluster.map.stripe_sets.size(), 400);
    for (const auto& [id, set] : cluster.map.stripe_sets) ASSERT_EQ(set.max_data_count(), 12);
    EXPECT_LT(cluster.map.make_client_snapshot().ByteSizeLong(), 400 * kKiB);
    EXPECT_EQ(cluster.apply_plans(), 0);
  };
  expect_400_full_sets();
  for (const auto& [id, target] : cluster.map.targets) {
    if (target.host() == "3") cluster.mark_out(id);
  }
  cluster.apply_plans();
  expect_400_full_sets();
  for (ServerId server = 250; server < 300; ++server) {
    for (uint32_t disk = 0; disk < 8; ++disk) {
      cluster.add_target(make_target_id(server, disk), server % 10);
    }
  }
  cluster.apply_plans();
  expect_400_full_sets();
}

TEST(StripeSetPlannerTest, WidthLeavesRoomForTheLossOfARackOrTwoHosts) {
  struct Case {
    uint32_t server_count, rack_count, disk_count, data_count, parity_count, domain_limit;
  };
  for (const Case& expected : {Case{6, 0, 1, 3, 2, 1},
                               {9, 0, 1, 5, 3, 1},
                               {10, 0, 1, 5, 3, 1},
                               {16, 0, 1, 11, 3, 1},
                               {16, 0, 16, 11, 3, 1},
                               {17, 0, 1, 12, 3, 1},
                               {8, 4, 1, 3, 3, 2},
                               {24, 4, 4, 3, 3, 2},
                               {20, 5, 1, 5, 3, 2},
                               {12, 6, 2, 7, 3, 2},
                               {120, 6, 1, 7, 3, 2},
                               {16, 8, 16, 11, 3, 2},
                               {36, 9, 1, 12, 3, 2},
                               {100, 20, 1, 12, 3, 1}}) {
    const PlannedSets cluster(expected.server_count, expected.rack_count, expected.disk_count);
    for (const auto& [id, set] : cluster.map.stripe_sets) {
      ASSERT_EQ(
          std::tuple(set.max_data_count(), set.parity_count(), set.max_fragments_per_domain()),
          std::tuple(expected.data_count, expected.parity_count, expected.domain_limit))
          << "servers=" << expected.server_count << " racks=" << expected.rack_count;
    }
  }
}

TEST(StripeSetPlannerTest, LossOfOneOfFourRacksKeepsTheSetsAndLosesNoStripe) {
  PlannedSets cluster(48, 4, 1);
  const size_t set_count = cluster.map.stripe_sets.size();
  for (TargetId id = 0; id < 48; id += 4) cluster.mark_out(id);
  cluster.apply_plans();
  EXPECT_EQ(cluster.map.stripe_sets.size(), set_count);
  wire::StripeSet set = cluster.get_newest_set();
  set.set_min_parity_count(3);
  EXPECT_FALSE(may_have_lost_stripes(cluster.map, set));
  for (TargetId id = 1; id < 48; id += 4) cluster.mark_out(id);
  EXPECT_TRUE(has_more_losses_than_parity(cluster.map, set));
}

TEST(StripeSetPlannerTest, SetsOfFormat3AreKeptOrRetiredWithTheirLimit) {
  for (const auto& [server_count, rack_count, is_retired] :
       {std::tuple{24U, 0U, false}, {24U, 4U, true}, {40U, 0U, true}}) {
    PlannedSets cluster(server_count, rack_count, 1);
    cluster.map.stripe_sets.clear();
    for (const auto& [id, target] : cluster.map.targets) {
      const StripeSetId set = id % (server_count / 20);
      cluster.map.stripe_sets[set].set_id(set);
      cluster.map.stripe_sets[set].add_members()->set_target(id);
    }
    cluster.apply_plans();
    EXPECT_EQ(cluster.map.stripe_sets.at(0).is_retired(), is_retired);
    EXPECT_EQ(get_max_fragments_per_domain(cluster.map.stripe_sets.at(0)), 1);
    EXPECT_FALSE(cluster.get_newest_set().is_retired());
  }
}

TEST(StripeSetPlannerTest, ServersOfOneMachineAreOneHost) {
  PlannedSets cluster(0, 0, 0);
  for (TargetId id = 0; id < 12; ++id) {
    cluster.add_target(id, id / 2);
    cluster.map.targets.at(id).set_address(fmt::format("10.0.0.{}:{}", id / 2, 7410 + id));
  }
  cluster.apply_plans();
  EXPECT_EQ(cluster.get_newest_set().max_width(), 5);
  for (auto& [id, target] : cluster.map.targets) {
    target.set_host("rack-" + target.host());
    target.set_address(fmt::format("127.0.0.1:{}", 7410 + id));
  }
  cluster.apply_plans();
  EXPECT_EQ(cluster.get_newest_set().max_width(), 10);
}

TEST(StripeSetPlannerTest, SharesOfTheSetsUnderRepairAddUpToTheCluster) {
  PlannedSets cluster(120, 0, 1);
  EXPECT_EQ(compute_set_share(cluster.map, cluster.get_newest_set()), 1.0 / 16);
  cluster.mark_out(7);
  cluster.apply_plans();
  double member_count = 0;
  for (const auto& [id, set] : cluster.map.stripe_sets) {
    if (set.repaired_epoch() == set.epoch()) continue;
    member_count += compute_set_share(cluster.map, set) * (set.members_size() - 1);
  }
  EXPECT_GT(member_count, 90);
  EXPECT_LE(member_count, 119);
}

TEST(StripeSetPlannerTest, SetThatHasLostTwoMembersHasTwiceTheShare) {
  PlannedSets cluster(120, 0, 1);
  const wire::StripeSet damaged_set = cluster.get_newest_set();
  cluster.mark_out(damaged_set.members(0).target());
  cluster.mark_out(damaged_set.members(1).target());
  cluster.apply_plans();
  std::map<int64_t, std::vector<double>> shares;  // By the number of lost members.
  for (const auto& [id, set] : cluster.map.stripe_sets) {
    shares[std::ranges::count_if(set.members(), &wire::StripeSet::Member::is_leaving)].push_back(
        compute_set_share(cluster.map, set));
  }
  EXPECT_GT(std::ranges::min(shares.at(2)), 1.5 * std::ranges::max(shares.at(1)));
}

TEST(StripeSetPlannerTest, DrainsLowerDefaultParityAndFailuresDoNot) {
  PlannedSets cluster(8);
  for (const TargetId id : {0, 1, 2}) cluster.mark_out(id);
  cluster.apply_plans();
  EXPECT_EQ(cluster.get_newest_set().parity_count(), 3);
  for (const TargetId id : {0, 1}) cluster.map.targets.at(id).set_is_draining(true);
  cluster.apply_plans();
  EXPECT_EQ(cluster.get_newest_set().parity_count(), 2);
}

TEST(StripeSetPlannerTest, ReplacingOneOfSixServersKeepsTwoParities) {
  PlannedSets cluster(6);
  cluster.mark_out(0);
  cluster.add_server();
  cluster.apply_plans();
  EXPECT_EQ(cluster.get_newest_set().parity_count(), 2);
}

TEST(StripeSetPlannerTest, OnlyMemberChangesStartEpochs) {
  PlannedSets cluster(8);
  const wire::StripeSet& set = cluster.get_newest_set();
  const uint64_t first_epoch = set.epoch();
  cluster.options.parity_count = 4;
  cluster.fill_disk(3, 99);
  cluster.apply_plans();
  EXPECT_EQ(set.parity_count(), 4);
  EXPECT_EQ(set.epoch(), first_epoch);

  cluster.map.targets.at(5).set_incarnation(2);
  cluster.apply_plans();
  EXPECT_EQ(set.epoch(), cluster.map.revision);

  const TargetId coordinator = set.coordinator();
  cluster.mark_out(coordinator);
  cluster.apply_plans();
  EXPECT_EQ(set.epoch(), cluster.map.revision);
  EXPECT_NE(set.coordinator(), coordinator);
  EXPECT_EQ(set.members_size(), 8);
  EXPECT_EQ(std::ranges::count_if(set.members(), &wire::StripeSet::Member::is_leaving), 1);
}

TEST(StripeSetPlannerTest, GrowthAndDisablingRetireSetsWithTheirMembers) {
  PlannedSets cluster(24);
  while (cluster.map.targets.size() < 2 * size_t{cluster.options.min_set_size})
    cluster.add_server();
  cluster.apply_plans();
  ASSERT_EQ(cluster.map.stripe_sets.size(), 33);
  EXPECT_TRUE(cluster.map.stripe_sets.at(0).is_retired());
  EXPECT_GE(cluster.map.stripe_sets.at(0).members_size(), 24);
  EXPECT_FALSE(cluster.get_newest_set().is_retired());
  cluster.options.is_enabled = false;
  EXPECT_EQ(cluster.apply_plans(), 32);
  EXPECT_TRUE(cluster.get_newest_set().is_retired());
  EXPECT_EQ(plan_file_layout(cluster.map, cluster.options, 2, 1).group_count, cluster.group_count);
}

TEST(StripeSetPlannerTest, IndexWidensWithTheCluster) {
  for (const auto& [server_count, expected_group_count] :
       {std::pair{6U, 6U}, {24U, 8U}, {80U, 24U}}) {
    const PlannedSets cluster(server_count);
    EXPECT_EQ(plan_file_layout(cluster.map, {}, 2, 1).group_count, expected_group_count);
  }
}

TEST(StripeSetPlannerTest, GroupsOfAFileHaveDistinctPrimariesAndFewCommonMembers) {
  const PlannedSets cluster(128);
  for (InodeId inode = 2; inode < 20; ++inode) {
    const FileLayout layout = plan_file_layout(cluster.map, {}, inode, 1, /*allows_spans=*/true);
    ASSERT_EQ(layout.group_count, 16);
    std::set<TargetId> primaries;
    std::set<TargetId> members;
    for (const GroupId id : layout.list_all_groups()) {
      const auto& targets = cluster.map.groups.at(id).targets();
      primaries.insert(targets[0]);
      members.insert(targets.begin(), targets.end());
    }
    EXPECT_EQ(primaries.size(), 16);
    EXPECT_GE(members.size(), 40);
  }
}

TEST(StripeSetPlannerTest, NarrowLayoutsSpreadEvenlyOverGroups) {
  const PlannedSets cluster(24);
  for (const InodeId step : {1, 2, 3}) {
    std::vector<int> file_counts(cluster.group_count);
    for (InodeId index = 0; index < 2400; ++index) {
      const FileLayout layout =
          plan_file_layout(cluster.map, {.max_file_group_count = 8}, 2 + index * step, 1);
      for (const GroupId group : layout.list_all_groups()) ++file_counts.at(group);
    }
    for (const int file_count : file_counts) ASSERT_NEAR(file_count, 100, 5);
  }
}

}  // namespace
}  // namespace seamfs
