#include <gtest/gtest.h>

#include <set>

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

TEST(StripeSetPlannerTest, SetsPartitionTargetsAndAreStable) {
  for (const uint32_t server_count : {6, 7, 12, 24, 80, 320}) {
    PlannedSets cluster(server_count);
    std::set<TargetId> members;
    for (const auto& [id, set] : cluster.map.stripe_sets) {
      EXPECT_EQ(set.parity_count(), server_count == 6 ? 2 : 3);
      EXPECT_GE(set.members_size(), std::min(server_count, cluster.options.min_set_size));
      EXPECT_LT(set.members_size(), 2 * cluster.options.min_set_size);
      for (const auto& member : set.members()) EXPECT_TRUE(members.insert(member.target()).second);
    }
    EXPECT_EQ(members.size(), server_count);
    EXPECT_EQ(cluster.apply_plans(), 0);
  }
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
  ASSERT_EQ(cluster.map.stripe_sets.size(), 3);
  EXPECT_TRUE(cluster.map.stripe_sets.at(0).is_retired());
  EXPECT_GE(cluster.map.stripe_sets.at(0).members_size(), 24);
  EXPECT_FALSE(cluster.get_newest_set().is_retired());
  cluster.options.is_enabled = false;
  EXPECT_EQ(cluster.apply_plans(), 2);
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
