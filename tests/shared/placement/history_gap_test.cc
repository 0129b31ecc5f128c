#include <gmock/gmock.h>

#include "shared/placement/loss_planner.h"

namespace seamfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr CopyState kMissingCopy{.committed_version = {5, 4}};

// Returns a group that has recovered at epoch 7 without the disk that has kMissingCopy.
wire::Group make_group_without_disk(uint64_t disk_id) {
  wire::Group previous;
  previous.add_in_sync()->set_disk_id(disk_id);
  wire::Group group;
  add_history_gap(group, previous, make_history_gap({.data_version = {5, 3}}, 7));
  return group;
}

void add_recoveries(wire::Group& group) {
  const uint64_t first_epoch = group.gaps().rbegin()->lease_epoch();
  for (uint64_t epoch = first_epoch; epoch < first_epoch + 40; ++epoch) {
    add_history_gap(group, group, make_history_gap({.data_version = {epoch, 1}}, epoch + 1));
  }
  EXPECT_EQ(group.gaps_size(), 16);
}

TEST(HistoryGapTest, GapStaysUntilItsAbandonedDiskHasReturned) {
  wire::Group group = make_group_without_disk(102);
  abandon_absent_disks(*group.mutable_gaps(0));
  add_recoveries(group);
  EXPECT_TRUE(has_lost_history(group, kMissingCopy));
  EXPECT_TRUE(record_returned_disk(group, 102, {}));
  add_recoveries(group);
  EXPECT_FALSE(has_lost_history(group, kMissingCopy));
}

TEST(HistoryGapTest, OnlyACommitOfAllMembersProvesAnOldImage) {
  for (const uint32_t max_lagging_count : {0, 1}) {
    wire::Group previous;
    previous.add_in_sync()->set_disk_id(102);
    previous.set_max_lagging_count(max_lagging_count);
    encode_version({5, 3}, previous.mutable_committed_version());
    wire::Group group;
    add_history_gap(
        group, previous,
        make_history_gap({.data_version = {5, 3}, .replicated_version = {5, 2}}, 7, previous));
    EXPECT_TRUE(has_unrecorded_old_image(group, 102, {.version = {5, 1}}));
    EXPECT_EQ(has_unrecorded_old_image(group, 102, {.version = {5, 2}}), max_lagging_count == 0);
    EXPECT_FALSE(has_unrecorded_old_image(group, 102, {.version = {5, 3}}));
  }
}

TEST(HistoryGapTest, MergedGapKeepsOldImagesAndTheLowerBound) {
  wire::Group group;
  for (const uint64_t disk_id : {102, 103}) group.add_in_sync()->set_disk_id(disk_id);
  wire::Group previous = group;
  group.clear_in_sync();
  add_history_gap(group, previous,
                  make_history_gap({.data_version = {5, 3}, .replicated_version = {5, 2}}, 7));
  EXPECT_TRUE(record_returned_disk(group, 102, {.version = {5, 1}}));
  EXPECT_FALSE(record_returned_disk(group, 102, {.version = {7, 0}}));
  group.add_in_sync()->set_disk_id(102);
  previous = group;
  add_history_gap(group, previous,
                  make_history_gap({.data_version = {5, 3}, .replicated_version = {7, 0}}, 9));
  EXPECT_TRUE(record_returned_disk(group, 103, {.version = {5, 2}}));
  ASSERT_EQ(group.gaps_size(), 1);
  EXPECT_THAT(list_missing_disks(group.gaps(0)), ElementsAre(102));
}

TEST(HistoryGapTest, GapOfADiskOfFormat1StaysAndBlocksNothing) {
  wire::Group group = make_group_without_disk(0);
  EXPECT_FALSE(may_supersede_absent_disk(group));
  EXPECT_FALSE(retains_stripes(group, group.gaps(0)));
  add_recoveries(group);
  EXPECT_TRUE(has_lost_history(group, kMissingCopy));
}

TEST(HistoryGapTest, AcceptLossReportsWhatItGivesUp) {
  ClusterMap map;
  map.groups[0] = make_group_without_disk(102);
  const auto accept_loss = [&map](bool is_repair_blocked) {
    wire::AcceptLossReply effect;
    for (const wire::Group& group : give_up_missing_disks(map, is_repair_blocked, effect)) {
      map.groups[0] = group;
    }
    return effect;
  };
  const wire::AcceptLossReply first = accept_loss(/*is_repair_blocked=*/false);
  EXPECT_THAT(first.abandoning_groups(), ElementsAre(0));
  EXPECT_THAT(first.abandoned_disks(), ElementsAre(102));
  EXPECT_TRUE(may_supersede_absent_disk(map.groups[0]));

  EXPECT_THAT(accept_loss(/*is_repair_blocked=*/true).rewriting_groups(), ElementsAre(0));
  EXPECT_FALSE(may_supersede_absent_disk(map.groups[0]));
  EXPECT_TRUE(retains_stripes(map.groups[0], map.groups[0].gaps(0)));

  EXPECT_THAT(accept_loss(/*is_repair_blocked=*/false).abandoned_disks(), ElementsAre(102));
  EXPECT_FALSE(may_supersede_absent_disk(map.groups[0]));
  EXPECT_FALSE(retains_stripes(map.groups[0], map.groups[0].gaps(0)));
  EXPECT_THAT(accept_loss(/*is_repair_blocked=*/false).abandoning_groups(), IsEmpty());
}

// A failover puts its marker, with sequence 0, into the map as the commit point.
TEST(HistoryGapTest, MarkerAfterAWriteDoesNotUndoAcceptLoss) {
  constexpr Version kWrite{7, 1};
  ClusterMap map;
  wire::Group& group = map.groups[0] = make_group_without_disk(102);
  raise_committed_version(group, {9, 0});
  for (const bool is_repair_blocked : {true, false}) {
    wire::AcceptLossReply effect;
    group = give_up_missing_disks(map, is_repair_blocked, effect).at(0);
    record_write_after_gaps(group, kWrite);
    EXPECT_FALSE(may_supersede_absent_disk(group));
  }
  EXPECT_FALSE(retains_stripes(group, group.gaps(0)));
  EXPECT_FALSE(record_write_after_gaps(group, kWrite));
  add_recoveries(group);
  EXPECT_TRUE(has_lost_history(group, kMissingCopy));
}

}  // namespace
}  // namespace seamfs
