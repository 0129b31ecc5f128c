#include "shared/placement/evidence.h"

#include <gmock/gmock.h>

#include "shared/common/disk_id.h"
#include "shared/placement/loss_planner.h"

namespace seamfs {
namespace {

using ::testing::ElementsAre;

TEST(EvidenceTest, MemberOfFormat1NeedsMigratedDiskThatHoldsGroup) {
  ClusterMap map;
  wire::Group group;
  for (TargetId target = 0; target < 3; ++target) {
    group.add_in_sync()->set_target(target);
    map.targets[target].set_disk_id(make_disk_id(target, /*is_migrated=*/target != 1));
  }
  const CopyState copy{.version = {5, 1}, .data_version = {5, 1}};
  EXPECT_THAT(list_witnesses(map, group, {{0, copy}, {1, copy}, {2, {}}}), ElementsAre(0));
}

TEST(EvidenceTest, CommitPointOfAnyCopyExposesOldMember) {
  ClusterMap map;
  wire::Group group;
  for (TargetId target = 0; target < 2; ++target) {
    wire::Member& member = *group.add_in_sync();
    member.set_target(target);
    member.set_disk_id(make_disk_id(target, /*is_migrated=*/false));
    map.targets[target].set_disk_id(member.disk_id());
  }
  const CopyTable copies{{0, {.version = {6, 0}, .data_version = {5, 1}}},
                         {1, {.version = {5, 2}, .data_version = {5, 2}}},
                         {2, {.committed_version = {5, 2}}}};
  EXPECT_THAT(list_witnesses(map, group, copies), ElementsAre(1));
}

TEST(EvidenceTest, SingleSurvivorOfFourMayHaveLagged) {
  ClusterMap map;
  wire::Group group;
  group.set_max_lagging_count(1);
  for (TargetId target = 0; target < 4; ++target) {
    wire::Member& member = *group.add_in_sync();
    member.set_target(target);
    member.set_disk_id(make_disk_id(target, /*is_migrated=*/false));
    map.targets[target].set_disk_id(member.disk_id());
  }
  const auto is_best_complete = [&](const CopyTable& copies) {
    const auto waiting = assess_group(map, group, copies);
    return waiting && waiting->best_target() == 0 && waiting->is_best_complete();
  };
  const CopyState current{.version = {5, 2}, .data_version = {5, 2}, .committed_version = {5, 2}};
  const CopyState lagging{.version = {5, 1}, .data_version = {5, 1}};
  EXPECT_FALSE(is_best_complete({{0, current}}));
  EXPECT_TRUE(is_best_complete({{0, current}, {1, lagging}}));
  EXPECT_TRUE(assess_group(map, group, {{0, current}, {1, lagging}, {2, lagging}}));
  EXPECT_FALSE(assess_group(map, group, {{0, current}, {1, lagging}, {2, current}}));
}

TEST(EvidenceTest, OnlyCommitInsideGapIsLostHistory) {
  wire::Group group;
  add_history_gap(group, group, make_history_gap({.data_version = {5, 3}}, 7));
  add_history_gap(group, group, make_history_gap({.data_version = {5, 3}}, 9));
  add_history_gap(group, group, make_history_gap({.data_version = {9, 4}}, 12));
  EXPECT_EQ(group.gaps_size(), 2);
  for (const Version version : {Version{5, 4}, Version{8, 1}, Version{9, 5}}) {
    EXPECT_TRUE(has_lost_history(group, {.committed_version = version}));
  }
  for (const Version version : {Version{5, 3}, Version{9, 4}, Version{12, 1}}) {
    EXPECT_FALSE(has_lost_history(group, {.version = {12, 9}, .committed_version = version}));
  }
}

}  // namespace
}  // namespace seamfs
