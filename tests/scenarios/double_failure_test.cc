// Two servers that hold the same groups fail together during a survey.
#include "scenarios/scenario.h"
#include "shared/placement/membership.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kServerCount = 8;
constexpr size_t kWriterCount = 3;
constexpr uint64_t kRecordsPerSync = 4;

ClusterOptions make_options() {
  ClusterOptions options{
      .server_count = kServerCount, .client_count = kWriterCount, .manager = {.group_count = 8}};
  options.manager.stripes.is_enabled = true;
  options.manager.stripes.min_fragment_bytes = 32 * kKiB;
  return options;
}

class DoubleFailureTest : public testing::TestWithParam<StopMode> {
 protected:
  explicit DoubleFailureTest(const ClusterOptions& options = make_options()) : cluster(options) {}

  void SetUp() override {
    ASSERT_OK(cluster.connect_clients());
    for (size_t index = 0; index < kWriterCount; ++index) {
      writers.emplace_back(cluster, index, "survey");
    }
    for (int round = 0; round < 4; ++round) ASSERT_OK(save_round());
    const wire::Group& group = writers[0].get_group(get_record_range(record_count).begin);
    members.assign(group.targets().begin(), group.targets().end());
  }

  // Each writer saves its share of the next interleaved records.
  Status save_round() {
    for (uint64_t count = 0; count < kWriterCount * kRecordsPerSync; ++count) {
      SEAMFS_RETURN_IF_ERROR(
          write_range(writers[count % kWriterCount], get_record_range(record_count++)));
    }
    for (ScriptedFile& writer : writers) SEAMFS_RETURN_IF_ERROR(writer.sync());
    return {};
  }

  // Leaves the group with three members.
  void stop_fourth_member() {
    cluster.stop_server(members[3], GetParam());
    cluster.run_for(2s);
  }

  Status verify_survey() {
    SEAMFS_RETURN_IF_ERROR(cluster.connect_client(kWriterCount));
    ScriptedFile reader(cluster, kWriterCount, "survey");
    return verify_range(reader, {0, record_count * kRecordBytes});
  }

  SimulatedCluster cluster;
  std::vector<ScriptedFile> writers;
  uint64_t record_count = 0;
  std::vector<TargetId> members;  // Of the group of the next record. The first is its primary.
};

TEST_P(DoubleFailureTest, LossOfPrimaryStallsForLessThanTwoSeconds) {
  const Duration fault_time = cluster.get_time();
  cluster.stop_server(members[0], GetParam());
  ASSERT_OK(save_round());
  EXPECT_LT((cluster.get_time() - fault_time) / 1ms, 2000);
  ASSERT_OK(verify_survey());
}

TEST_P(DoubleFailureTest, LossOfTwoMembersStallsForLessThanTwoSecondsAndAwaitsNoCopy) {
  cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_start_resync);
  });
  const Duration fault_time = cluster.get_time();
  cluster.stop_server(members[0], GetParam());
  cluster.stop_server(members[1], GetParam());
  ASSERT_OK(save_round());
  EXPECT_LT((cluster.get_time() - fault_time) / 1ms, 2000);
  ASSERT_OK(verify_survey());
}

TEST_P(DoubleFailureTest, GroupWithOneMemberLeftIsRebuiltAtOnce) {
  stop_fourth_member();
  const Duration fault_time = cluster.get_time();
  cluster.stop_server(members[0], GetParam());
  cluster.stop_server(members[1], GetParam());
  ASSERT_OK(save_round());
  EXPECT_LT((cluster.get_time() - fault_time) / 1ms, 3000);
  ASSERT_OK(verify_survey());
  EXPECT_LT((cluster.get_time() - fault_time) / 1ms, 10'000);
  EXPECT_TRUE(cluster.wait_for_full_replication());
}

// With three racks, groups have three members.
class ThreeRackFailureTest : public DoubleFailureTest {
 protected:
  ThreeRackFailureTest()
      : DoubleFailureTest({.server_count = 9,
                           .client_count = kWriterCount,
                           .failure_domains = {"rack-0", "rack-1", "rack-2"},
                           .manager = {.group_count = 8}}) {}
};

TEST_P(ThreeRackFailureTest, ReplacementThatFailsIsReplacedAtOnce) {
  const HoldId hold = cluster.get_fabric().hold_messages(
      [](const MessageView& message) { return message.header.manager_request().has_in_sync(); });
  const GroupId group = writers[0].get_group(get_record_range(record_count).begin).id();
  const auto list_new_holders = [&] {
    std::set<TargetId> holders = list_holders(cluster.get_map().groups.at(group));
    for (const TargetId member : members) holders.erase(member);
    return holders;
  };
  cluster.stop_server(members[1], GetParam());
  cluster.stop_server(members[2], GetParam());
  ASSERT_TRUE(cluster.run_until([&] { return !list_new_holders().empty(); }, 3s));
  const Duration fault_time = cluster.get_time();
  cluster.stop_server(*list_new_holders().begin(), GetParam());
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(save_round());
  EXPECT_LT((cluster.get_time() - fault_time) / 1ms, 10'000);
  ASSERT_OK(verify_survey());
}

TEST_P(DoubleFailureTest, OutageOfEverythingLosesNothingIfTwoServersNeverReturn) {
  ASSERT_OK(save_round());
  for (size_t index = 0; index < kWriterCount; ++index) cluster.stop_client(index, GetParam());
  for (size_t index = 0; index < kServerCount; ++index) cluster.stop_server(index, GetParam());
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  for (size_t index = 0; index < kServerCount; ++index) {
    if (index != members[0] && index != members[1]) cluster.start_server(index);
    cluster.run_for(2s);
  }
  cluster.run_for(15s);
  ClusterOperator administrator(cluster);
  const std::vector<wire::WaitingGroup> groups = administrator.list_waiting_groups();
  EXPECT_FALSE(groups.empty());
  EXPECT_TRUE(std::ranges::all_of(groups, &wire::WaitingGroup::is_best_complete));
  ASSERT_TRUE(administrator.accept_loss());
  const Duration command_time = cluster.get_time();
  ASSERT_OK(verify_survey());
  EXPECT_LT((cluster.get_time() - command_time) / 1ms, 15'000);
  if (cluster.wait_for_full_replication()) return;
  // Stripes that are too wide for the remaining servers wait until the disks are given up (S6).
  ASSERT_TRUE(
      administrator.get_status().degraded_stripe_sets().at(0).progress().awaits_absent_disk());
  ASSERT_TRUE(administrator.accept_loss());
  EXPECT_TRUE(cluster.wait_for_full_replication());
  ASSERT_OK(verify_survey());
}

INSTANTIATE_TEST_SUITE_P(StopModes, DoubleFailureTest,
                         testing::Values(StopMode::kCrash, StopMode::kPowerLoss));
INSTANTIATE_TEST_SUITE_P(StopModes, ThreeRackFailureTest,
                         testing::Values(StopMode::kCrash, StopMode::kPowerLoss));

}  // namespace
}  // namespace seamfs::simulation
