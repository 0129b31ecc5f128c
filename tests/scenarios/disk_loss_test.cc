// P9 for the disks of storage servers: rules R6 to R8.
#include "scenarios/scenario.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

using Disk = wire::WaitingGroup::Disk;

constexpr ByteRange kFirst{0, 100};
constexpr ByteRange kSecond{200, 300};

// One group on three servers. The file has the bytes kFirst, and so have `old_images`.
class DiskLossTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(save_range(file, kFirst));
    cluster.run_for(1s);
    for (TargetId id = 0; id < 3; ++id) old_images.push_back(cluster.get_disk(id).get_image());
  }

  void stop_servers() {
    for (size_t index = 0; index < 3; ++index) cluster.stop_server(index);
  }

  void start_servers(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) cluster.start_server(index);
    cluster.run_for(20s);
  }

  std::map<TargetId, Disk::Condition> get_disk_conditions() {
    std::map<TargetId, Disk::Condition> conditions;
    for (const wire::WaitingGroup& group : administrator.list_waiting_groups()) {
      for (const Disk& disk : group.disks()) conditions[disk.target()] = disk.condition();
    }
    return conditions;
  }

  void accept_loss() {
    ASSERT_TRUE(administrator.accept_loss());
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }

  // Overwrites kFirst and appends kSecond on two disks, and accepts their loss. Returns one of
  // them.
  DiskImage lose_latest_writes() {
    cluster.stop_server(2);
    EXPECT_TRUE(save_range(file, kFirst, 2));
    EXPECT_TRUE(save_range(file, kSecond));
    cluster.run_for(1s);
    stop_servers();
    DiskImage newest_image = cluster.get_disk(0).get_image();
    for (const TargetId id : {0, 1}) cluster.get_disk(id).restore_image({});
    start_servers({0, 1, 2});
    accept_loss();
    return newest_image;
  }

  void replace_disk(TargetId id, DiskImage image) {
    cluster.stop_server(id);
    cluster.get_disk(id).restore_image(std::move(image));
    start_servers({id});
  }

  // Servers 0 and 1 recover on disks that lack kSecond, of which the manager has not heard.
  void recover_from_undetectably_old_disks(bool overwrites_first = false) {
    const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
      return message.header.manager_request().has_group_report();
    });
    if (overwrites_first) ASSERT_OK(save_range(file, kFirst, 2));
    ASSERT_OK(save_range(file, kSecond));
    cluster.run_for(400ms);
    stop_servers();
    for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
    cluster.get_fabric().release_messages(hold);
    for (const TargetId id : {0, 1}) cluster.get_disk(id).restore_image(old_images[id]);
    start_servers({0, 1});
    ASSERT_EQ(file.get_size(), kFirst.end);
  }

  SimulatedCluster cluster{{.client_count = 1, .manager = {.group_count = 1}}};
  ClusterOperator administrator{cluster};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 0, "survey"};
  std::vector<DiskImage> old_images;
};

TEST_F(DiskLossTest, WaitsForUnmountedDisksAndRecoversWhenOneReturns) {
  stop_servers();
  const DiskImage unmounted = cluster.get_disk(0).get_image();
  for (const TargetId id : {0, 1}) cluster.get_disk(id).restore_image({});
  start_servers({0, 1});
  const auto read = file.start_read(kFirst);
  start_servers({2});
  EXPECT_FALSE(read.is_finished());
  EXPECT_EQ(get_disk_conditions(),
            (std::map<TargetId, Disk::Condition>{{0, Disk::REPLACED}, {1, Disk::REPLACED}}));

  cluster.stop_server(0);
  cluster.get_disk(0).restore_image(unmounted);
  start_servers({0});
  EXPECT_EQ(read.wait_for_result(), make_bytes(kFirst));
  EXPECT_TRUE(cluster.is_fully_replicated());
}

TEST_F(DiskLossTest, LossOfTwoDisksCostsNothingIfThirdWasInSync) {
  ASSERT_OK(save_range(file, kSecond));
  stop_servers();
  for (const TargetId id : {0, 1}) cluster.get_disk(id).restore_image({});
  start_servers({0, 1, 2});
  accept_loss();
  EXPECT_EQ(file.read({0, 1000}),
            make_bytes(kFirst) + std::string(100, '\0') + make_bytes(kSecond));
}

TEST_F(DiskLossTest, StoredCommitPointExposesThreeOldDisks) {
  ASSERT_OK(save_range(file, kSecond));
  cluster.run_for(6s);
  stop_servers();
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  for (const TargetId id : {0, 1, 2}) cluster.get_disk(id).restore_image(old_images[id]);
  start_servers({0, 1, 2});
  EXPECT_EQ(get_disk_conditions().at(2), Disk::OUTDATED);
  accept_loss();
  administrator.salvage_files();
  ASSERT_OK(verify_range(file, kFirst));
  EXPECT_EQ(get_error_code(file.read(kSecond)), EIO);
}

TEST_F(DiskLossTest, AcceptedLossOutlivesRestartsUntilBytesAreWrittenOrTruncated) {
  cluster.stop_server(2);
  ASSERT_OK(save_range(file, kSecond));
  stop_servers();
  for (const TargetId id : {0, 1}) cluster.get_disk(id).restore_image({});
  start_servers({0, 1, 2});
  accept_loss();
  administrator.salvage_files({file.get_inode().id()});
  ASSERT_OK(file.truncate(kSecond.end));
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  start_servers({0, 1, 2});

  ASSERT_OK(verify_range(file, kFirst));
  EXPECT_EQ(get_error_code(file.read(kSecond)), EIO);
  ASSERT_OK(save_range(file, kSecond));
  EXPECT_EQ(file.read({kSecond.begin, 1000}), make_bytes(kSecond));
}

TEST_F(DiskLossTest, OlderBytesAndShorterSizeAreServedOnlyAfterSalvage) {
  lose_latest_writes();
  administrator.salvage_files({file.get_inode().id() + 1});
  EXPECT_EQ(get_error_code(file.get_size()), EIO);
  ASSERT_OK(file.close());
  ASSERT_OK(cluster.connect_client(0));
  ScriptedFile reopened(cluster, 0, "survey");
  EXPECT_EQ(get_error_code(reopened.read(kFirst)), EIO);
  ASSERT_OK(save_range(reopened, {0, 50}, 3));
  ASSERT_OK(reopened.truncate(kFirst.end));  // Also empties the cache.
  ASSERT_OK(verify_range(reopened, {0, 50}, 3));
  EXPECT_EQ(get_error_code(reopened.read(kFirst)), EIO);

  administrator.salvage_files({reopened.get_inode().id()});
  ASSERT_OK(verify_range(reopened, {50, kFirst.end}, 1));
}

TEST_F(DiskLossTest, AppendFailsWhileTheSizeIsHidden) {
  lose_latest_writes();
  EXPECT_EQ(get_error_code(file.append("record")), EIO);
  administrator.salvage_files({file.get_inode().id()});
  EXPECT_EQ(get_error_code(file.append("record")), EIO);
  ASSERT_OK(file.truncate(kSecond.end));
  EXPECT_EQ(file.append("record"), kSecond.end);
}

TEST_F(DiskLossTest, DiskThatReturnsAfterAcceptedLossRestoresItsWrites) {
  replace_disk(0, lose_latest_writes());
  EXPECT_EQ(get_disk_conditions().at(0), Disk::CONFLICTING);
  accept_loss();
  administrator.salvage_files();
  EXPECT_EQ(file.get_size(), kSecond.end);
  ASSERT_OK(file.truncate(kSecond.end));
  ASSERT_OK(verify_range(file, kFirst, 2));
  ASSERT_OK(verify_range(file, kSecond));
}

TEST_F(DiskLossTest, CachedBytesAreDroppedWhenReturnedDiskRestoresItsWrites) {
  DiskImage returned_image = lose_latest_writes();
  administrator.salvage_files();
  ASSERT_OK(file.close());
  ASSERT_OK(cluster.connect_client(1));
  ScriptedFile reader(cluster, 1, "survey");
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK(verify_range(reader, kFirst, 1));
    cluster.run_for(200ms);
  }
  cluster.get_client_node(1).get_runtime().run_exclusive(
      [this] { EXPECT_GT(cluster.get_client(1).get_statistics().cache_hit_bytes, 0); });

  replace_disk(0, std::move(returned_image));
  accept_loss();
  administrator.salvage_files();
  ASSERT_OK(verify_range(reader, kFirst, 2));
}

TEST_F(DiskLossTest, UnsavedWriteIsSavedAfterAcceptedLoss) {
  cluster.stop_server(2);
  ASSERT_OK(save_range(file, kFirst, 2));
  ASSERT_OK(write_range(file, kFirst, 3));
  stop_servers();
  for (const TargetId id : {0, 1}) cluster.get_disk(id).restore_image({});
  start_servers({0, 1, 2});
  accept_loss();
  ASSERT_OK(file.sync());
  administrator.salvage_files();
  ASSERT_OK(cluster.connect_client(1));
  ScriptedFile reader(cluster, 1, "survey");
  ASSERT_OK(verify_range(reader, kFirst, 3));
}

TEST_F(DiskLossTest, ReturnedDiskDoesNotExtendAcceptedLossToLaterFiles) {
  DiskImage returned_image = lose_latest_writes();
  ScriptedFile later_file(cluster, 0, "later");
  ASSERT_OK(save_range(later_file, kFirst));
  // The operator first sets the disk aside, which keeps its copy, and then gives it up.
  for (const bool is_set_aside : {true, false}) {
    replace_disk(0, returned_image);
    EXPECT_EQ(get_disk_conditions().at(0), Disk::CONFLICTING);
    returned_image = cluster.get_disk(0).get_image();
    if (is_set_aside) replace_disk(0, {});
    accept_loss();
    EXPECT_EQ(later_file.read({0, 1000}), make_bytes(kFirst));
  }
}

TEST_F(DiskLossTest, LateDiskWithNewerHistoryStopsGroupAndIsNotResynced) {
  recover_from_undetectably_old_disks();
  start_servers({2});
  const auto read = file.start_read(kSecond);
  EXPECT_EQ(get_disk_conditions().at(2), Disk::CONFLICTING);
  accept_loss();
  EXPECT_EQ(read.wait_for_result(), make_bytes(kSecond));
}

TEST_F(DiskLossTest, DetectsResyncOfLateDiskWithNewerHistory) {
  const DisabledRule rule("R7");
  recover_from_undetectably_old_disks(/*overwrites_first=*/true);
  start_servers({2});
  EXPECT_TRUE(cluster.is_fully_replicated());
  ASSERT_OK(cluster.connect_client(1));
  ScriptedFile reader(cluster, 1, "survey");
  EXPECT_EQ(get_error_code(verify_range(reader, kFirst, 2)), EILSEQ);
}

TEST_F(DiskLossTest, SurplusCopyWithNewerHistoryIsNotDeleted) {
  recover_from_undetectably_old_disks();
  wire::ManagerRequest request;
  request.mutable_set_draining()->set_server(2);
  request.mutable_set_draining()->set_is_draining(true);
  cluster.send_admin_request(request);
  start_servers({3});
  ASSERT_TRUE(cluster.wait_for_full_replication());
  start_servers({2});
  EXPECT_EQ(get_disk_conditions().at(2), Disk::CONFLICTING);
  accept_loss();
  ASSERT_OK(verify_range(file, kSecond));
}

TEST_F(DiskLossTest, CorruptChunkOfLastCopyBecomesAcceptedLoss) {
  ASSERT_TRUE(cluster.get_disk(2).corrupt_payload());
  stop_servers();
  for (const TargetId id : {0, 1}) cluster.get_disk(id).restore_image({});
  start_servers({0, 1, 2});
  ASSERT_TRUE(administrator.accept_loss());
  cluster.run_for(20s);
  EXPECT_EQ(get_disk_conditions().at(2), Disk::CORRUPT);
  accept_loss();
  EXPECT_EQ(get_error_code(file.read(kFirst)), EIO);
  ASSERT_OK(save_range(file, kFirst));
  ASSERT_OK(verify_range(file, kFirst));
}

TEST_F(DiskLossTest, AcceptLossLeavesServingGroupAlone) {
  cluster.stop_server(2);
  cluster.run_for(5s);
  const uint64_t epoch = file.get_group(0).epoch();
  ASSERT_TRUE(administrator.accept_loss());
  cluster.run_for(1s);
  EXPECT_EQ(file.get_group(0).epoch(), epoch);
}

}  // namespace
}  // namespace seamfs::simulation
