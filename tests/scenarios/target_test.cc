// Servers with several disks, each of which is a target.
#include <gmock/gmock.h>

#include "scenarios/scenario.h"
#include "shared/placement/membership.h"

namespace seamfs::simulation {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;
using testing::ResultOf;

constexpr Duration kReplacementTimeout = 20s;
constexpr uint32_t kGroupCount = 16;
constexpr uint32_t kDiskCount = 4;
constexpr TargetId kVictim = make_target_id(1, 2);

class TargetTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(connection_status);
    ASSERT_OK(save_to_every_group());
    cluster.add_message_observer([this](const MessageView& /*message*/) {
      for (const auto& [id, target] : cluster.get_map().targets) {
        if (!target.is_up()) failed_targets.insert(id);
      }
    });
  }

  // Overwrites a range in each group, after it has verified the previous bytes.
  Status save_to_every_group() {
    for (uint64_t index = 0; index < kGroupCount; ++index) {
      const ByteRange range{index * kChunkBytes, index * kChunkBytes + 1000};
      if (version != 0) SEAMFS_RETURN_IF_ERROR(verify_range(reader, range, version));
      SEAMFS_RETURN_IF_ERROR(write_range(writer, range, version + 1));
    }
    ++version;
    return writer.sync();
  }

  [[nodiscard]] const wire::Target& get_entry(TargetId id) const {
    return cluster.get_map().targets.at(id);
  }

  [[nodiscard]] int64_t count_groups(TargetId id) const {
    return std::ranges::count_if(cluster.get_map().groups,
                                 [id](const auto& entry) { return is_holder(entry.second, id); });
  }

  [[nodiscard]] int64_t count_server_groups(ServerId server) const {
    int64_t count = 0;
    for (uint32_t index = 0; index < cluster.get_disk_count(server); ++index) {
      count += count_groups(make_target_id(server, index));
    }
    return count;
  }

  // The victim must be down `down_delay` after the first save.
  void expect_only_victim_is_replaced(Duration down_delay = 0s) {
    ASSERT_GT(count_groups(kVictim), 0);
    ASSERT_OK(save_to_every_group());
    cluster.run_for(down_delay);
    EXPECT_FALSE(get_entry(kVictim).is_up());
    EXPECT_FALSE(get_entry(kVictim).is_out());
    cluster.run_for(kReplacementTimeout + 5s);
    EXPECT_TRUE(cluster.is_fully_replicated());
    EXPECT_EQ(count_groups(kVictim), 0);
    EXPECT_FALSE(get_entry(kVictim).is_up());
    EXPECT_THAT(failed_targets, ElementsAre(kVictim));
    ASSERT_OK(save_to_every_group());
  }

  SimulatedCluster cluster{{.server_count = 4,
                            .client_count = 2,
                            .disk_counts = {kDiskCount},
                            .manager = {.group_count = kGroupCount,
                                        .stripes = {.max_file_group_count = kGroupCount},
                                        .replacement_timeout = kReplacementTimeout}}};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile writer{cluster, 0, "survey"};
  ScriptedFile reader{cluster, 1, "survey"};
  uint64_t version = 0;
  std::set<TargetId> failed_targets;  // Any published update has shown them as down.
};

TEST_F(TargetTest, FailedDiskCostsOnlyThatDisk) {
  cluster.get_disk(kVictim).set_failed(true);
  expect_only_victim_is_replaced();
  EXPECT_EQ(get_entry(1).incarnation(), 1);
}

TEST_F(TargetTest, HungDiskCostsOnlyThatDisk) {
  cluster.get_disk(kVictim).set_hung(true);
  // A demotion lets the save finish before the disk's stall timeout.
  expect_only_victim_is_replaced(/*down_delay=*/5s);
}

// As when an index read does not return while it holds the target's lock.
TEST_F(TargetTest, BlockedExecutorCostsOnlyThatDiskAndReturns) {
  cluster.get_target(kVictim).node.pause();
  expect_only_victim_is_replaced();
  cluster.get_target(kVictim).node.resume();
  cluster.run_for(30s);
  EXPECT_GT(count_groups(kVictim), 0);
  EXPECT_TRUE(cluster.is_fully_replicated());
  ASSERT_OK(save_to_every_group());
}

TEST_F(TargetTest, ServerStartsWithoutDiskThatFailsToOpen) {
  cluster.get_disk(kVictim).set_failed(true);
  cluster.start_server(1);
  expect_only_victim_is_replaced();
  EXPECT_FALSE(cluster.get_server_error(1));
}

TEST_F(TargetTest, DiskThatOpensLateJoinsTheRunningProcess) {
  cluster.get_disk(kVictim).set_hung(true);
  cluster.start_server(1);
  cluster.run_for(5s);
  EXPECT_TRUE(get_entry(1).is_up());
  EXPECT_FALSE(get_entry(kVictim).is_up());
  ASSERT_OK(save_to_every_group());

  cluster.get_disk(kVictim).set_hung(false);
  ASSERT_TRUE(cluster.wait_for_full_replication(10s));
  EXPECT_GT(count_groups(kVictim), 0);
  EXPECT_EQ(get_entry(kVictim).incarnation(), 2);
  ASSERT_OK(save_to_every_group());
}

TEST_F(TargetTest, AddedDiskGetsItsShareOfGroups) {
  cluster.add_disk(1);
  cluster.start_server(1);
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.is_fully_replicated());
  EXPECT_GE(count_groups(make_target_id(1, kDiskCount)), 2);
  ASSERT_OK(save_to_every_group());
}

TEST_F(TargetTest, DrainCoversAllDisksAndLaterOnes) {
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(1);
  request.mutable_set_draining()->set_is_draining(true);
  cluster.send_admin_request(request);
  cluster.run_for(10s);
  EXPECT_EQ(count_server_groups(1), 0);
  cluster.add_disk(1);
  cluster.start_server(1);
  cluster.run_for(10s);
  EXPECT_TRUE(get_entry(make_target_id(1, kDiskCount)).is_up());
  EXPECT_EQ(count_server_groups(1), 0);
  ASSERT_OK(save_to_every_group());
}

TEST_F(TargetTest, ServerInCrashLoopIsReplacedUntilItStaysUp) {
  for (Duration elapsed{}; elapsed < kReplacementTimeout + 15s; elapsed += 3s) {
    if (elapsed < kReplacementTimeout - 5s) {
      EXPECT_FALSE(get_entry(1).is_out());
    }
    cluster.stop_server(1);
    cluster.run_for(2s);
    cluster.start_server(1);
    cluster.run_for(1s);
  }
  EXPECT_TRUE(get_entry(1).is_up());
  EXPECT_EQ(count_server_groups(1), 0);
  EXPECT_TRUE(cluster.is_fully_replicated());
  ASSERT_OK(save_to_every_group());

  cluster.run_for(40s);
  EXPECT_GT(count_server_groups(1), 0);
  ASSERT_OK(save_to_every_group());
}

// Its four targets report the others' disks, and must not outvote them.
TEST_F(TargetTest, ServerCutOffFromItsPeersLosesOnlyItsOwnDisks) {
  for (const size_t peer : {0, 2, 3}) {
    cluster.get_fabric().partition_nodes(get_server_name(1), get_server_name(peer));
  }
  ASSERT_OK(save_to_every_group());
  cluster.run_for(10s);
  EXPECT_THAT(failed_targets, Not(IsEmpty()));
  EXPECT_THAT(failed_targets, Each(ResultOf(get_server_id, 1)));
}

TEST_F(TargetTest, BrokenLinkTakesDisksOfOnlyOneEnd) {
  cluster.get_fabric().partition_nodes(get_server_name(1), get_server_name(2));
  ASSERT_OK(save_to_every_group());
  cluster.run_for(10s);
  ASSERT_THAT(failed_targets, Not(IsEmpty()));
  EXPECT_THAT(failed_targets,
              Each(ResultOf(get_server_id, get_server_id(*failed_targets.begin()))));
}

}  // namespace
}  // namespace seamfs::simulation
