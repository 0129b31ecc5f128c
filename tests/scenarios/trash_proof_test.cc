// What permits the manager to purge the trash (M9), or to delete a protected file (M8).

#include <gmock/gmock.h>

#include "scenarios/expected_failure.h"
#include "scenarios/metadata_recovery_fixture.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;
using Call = wire::NamespaceRequest;

constexpr Duration kRetention = 60s;

class TrashProofTest : public MetadataRecoveryTest {
 protected:
  TrashProofTest()
      : MetadataRecoveryTest({.server_count = 4,
                              .client_count = 2,
                              .manager = {.group_count = 4, .trash_retention = kRetention}}) {}

  void save_and_remove_file() {
    inode = std::stoull(save_file("survey"));
    ASSERT_OK(remove_entry("survey"));
  }
  wire::NamespaceReply list_trash() {
    Call call;
    call.mutable_list_events()->set_is_trash(true);
    return execute_call(cluster, 0, call).value();
  }
  PendingCall<wire::NamespaceReply> start_restore() {
    Call call;
    call.set_inode(kRootInode);
    call.set_name("survey");
    call.set_restored_id(list_trash().events().at(0).id());
    return start_call<wire::NamespaceReply>(&Client::execute_call, call);
  }
  void set_clock_skew(Duration skew) {
    for (size_t index = 0; index < kManagerCount; ++index) {
      cluster.get_manager_node(index).get_runtime().set_wall_clock_skew(skew);
    }
  }
  void restart_managers() {
    for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  }
  // Of a file that was deleted `age` ago.
  void expect_expiry_on_time(Duration age) {
    cluster.run_for(kRetention - age - 1s);
    EXPECT_EQ(list_trash().events_size(), 1);
    cluster.run_for(15s);
    EXPECT_TRUE(cluster.get_map().is_deleted(inode));
  }

  InodeId inode = 0;
};

TEST_F(TrashProofTest, ClocksThatJumpAheadPurgeNothingEarly) {
  save_and_remove_file();
  set_clock_skew(48h);
  expect_expiry_on_time(0s);
}

TEST_F(TrashProofTest, ClocksThatJumpBackDelayNoExpiry) {
  save_and_remove_file();
  set_clock_skew(-48h);
  expect_expiry_on_time(0s);
}

TEST_F(TrashProofTest, DeletionByALeaderWithASlowClockExpiresOnTimeUnderTheNext) {
  const size_t leader = cluster.find_leader().value();
  cluster.get_manager_node(leader).get_runtime().set_wall_clock_skew(-48h);
  save_and_remove_file();
  cluster.run_for(30s);
  cluster.stop_manager(leader);
  expect_expiry_on_time(30s);
}

TEST_F(TrashProofTest, RestoredFileSurvivesAnOldStoreWithHalfOfTheServers) {
  save_and_remove_file();
  cluster.run_for(3s);
  const RecordMap old_store = cluster.get_metadata().get_contents();
  for (const size_t server : {2, 3}) cluster.stop_server(server);
  ASSERT_OK(start_restore().wait_for_result());

  for (const size_t server : {0, 1}) cluster.stop_server(server);
  cluster.get_metadata().restore(old_store);
  restart_managers();
  for (const size_t server : {2, 3}) cluster.start_server(server);
  cluster.run_for(kRetention / 2);
  cluster.stop_manager(cluster.find_leader().value());  // A warm takeover confirms nothing.
  cluster.run_for(2 * kRetention);
  EXPECT_EQ(list_trash().events_size(), 1);
  EXPECT_THAT(ClusterOperator(cluster).get_status().warnings(),
              Contains(HasSubstr("may know of a restore: server-0, server-1")));

  for (const size_t server : {0, 1}) cluster.start_server(server);
  cluster.run_for(3s);
  ASSERT_OK(recover_and_reconnect({.accepts_loss = true}));
  EXPECT_FALSE(cluster.get_map().is_deleted(inode));
}

TEST_F(TrashProofTest, RemovalOfASilentServerResumesTheExpiry) {
  save_and_remove_file();
  for (const size_t server : {0, 1}) cluster.stop_server(server);
  restart_managers();
  cluster.run_for(2 * kRetention);
  ASSERT_FALSE(cluster.get_map().is_deleted(inode));
  wire::ManagerRequest request;
  request.mutable_remove_server()->set_server(0);
  cluster.send_admin_request(request);
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.get_map().is_deleted(inode));
}

TEST_F(TrashProofTest, RecoveryWithoutOneServerKeepsTheTrash) {
  save_and_remove_file();
  cluster.run_for(5s);
  for (size_t server = 0; server < 4; ++server) cluster.stop_server(server, StopMode::kPowerLoss);
  lose_store();
  for (const size_t server : {1, 2, 3}) cluster.start_server(server);
  const auto report = recover_and_reconnect({.accepts_loss = true});
  ASSERT_OK(report);
  EXPECT_FALSE(report->is_exact());
  EXPECT_EQ(report->found_file_count(), 0);
  ASSERT_EQ(list_trash().events_size(), 1);
  ASSERT_OK(start_restore().wait_for_result());
  ASSERT_OK(verify_file("survey"));
}

TEST_F(TrashProofTest, RecoveryFromALaggingBackupKeepsTheTrash) {
  save_and_remove_file();
  const std::string backup = get_backup();
  save_file("later");
  lose_store();
  const auto report = recover_from_file(backup);
  ASSERT_OK(report);
  EXPECT_KNOWN_FAILURE(report->revived_file_count() == 0);
}

TEST_F(TrashProofTest, RecoveryThatLacksARestoreReportsTheRevivedFile) {
  save_and_remove_file();
  const std::string backup = get_backup();
  ASSERT_OK(start_restore().wait_for_result());
  lose_store();
  const auto report = recover_from_file(backup);
  ASSERT_OK(report);
  EXPECT_EQ(report->revived_file_count(), 1);
  ASSERT_OK(verify_found_file(fmt::format("{}-survey", inode)));
}

TEST_F(TrashProofTest, RestoreWaitsUntilTwoServersHaveStoredItsRevision) {
  save_and_remove_file();
  cluster.run_for(5s);
  for (const size_t server : {1, 2, 3}) cluster.get_disk(server).set_hung(true);
  const auto restore = start_restore();
  cluster.run_for(2s);
  EXPECT_FALSE(restore.is_finished());
  cluster.get_disk(1).set_hung(false);
  ASSERT_OK(restore.wait_for_result());
}

// Other programs use three quarters of each server's file system.
class SharedFileSystemTest : public MetadataRecoveryTest {
 protected:
  SharedFileSystemTest()
      : MetadataRecoveryTest({.server_count = 6,
                              .client_count = 1,
                              .manager = {.group_count = 4, .trash_retention = kRetention},
                              .disk = {.capacity_bytes = 6 * kGiB, .foreign_bytes = 18 * kGiB}}) {}
};

TEST_F(SharedFileSystemTest, RemovalOfServersPurgesNothingFromAnEmptyCluster) {
  save_file("survey");
  ASSERT_OK(remove_entry("survey"));
  for (const ServerId server : {0, 1, 2}) {
    cluster.stop_server(server);
    cluster.run_for(3s);
    wire::ManagerRequest request;
    request.mutable_remove_server()->set_server(server);
    cluster.send_admin_request(request);
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }
  cluster.run_for(10s);
  Call call;
  call.mutable_list_events()->set_is_trash(true);
  EXPECT_EQ(execute_call(cluster, 0, call).value().events_size(), 1);
}

class EmptyFileClaimTest : public TrashProofTest {
 protected:
  void SetUp() override {
    TrashProofTest::SetUp();
    Call call;
    call.set_inode(kRootInode);
    call.mutable_set_protection()->set_is_protected(true);
    ASSERT_OK(execute_call(cluster, 0, call));
    inode = start_create(kRootInode, "survey", S_IFREG).wait_for_result()->inode.id();
    cluster.run_for(3s);
  }
  PendingCall<wire::NamespaceReply> start_removal_as_empty() {
    Call call;
    call.set_inode(kRootInode);
    call.set_name("survey");
    call.mutable_remove()->set_empty_inode(inode);
    return start_call<wire::NamespaceReply>(&Client::execute_call, call);
  }
  void save_record_on_other_node() {
    ScriptedFile file(cluster, 1, "survey");
    ASSERT_OK(save_range(file, get_record_range(0)));
    ASSERT_OK(file.close());
    cluster.run_for(3s);
  }
};

TEST_F(EmptyFileClaimTest, TrueClaimDeletesTheFile) {
  ASSERT_OK(start_removal_as_empty().wait_for_result());
}

TEST_F(EmptyFileClaimTest, FalseClaimIsRefused) {
  save_record_on_other_node();
  EXPECT_EQ(get_error_code(start_removal_as_empty().wait_for_result()), EPERM);
}

TEST_F(EmptyFileClaimTest, WriteDuringTheMeasurementVoidsIt) {
  Fabric& fabric = cluster.get_fabric();
  const HoldId hold = fabric.hold_messages([](const MessageView& message) {
    return !message.header.manager_request().disk_reply().files().empty();
  });
  const auto removal = start_removal_as_empty();
  ASSERT_TRUE(cluster.run_until([&] { return fabric.get_held_count(hold) > 0; }));
  save_record_on_other_node();
  fabric.release_messages(hold);
  EXPECT_EQ(get_error_code(removal.wait_for_result()), EPERM);
}

}  // namespace
}  // namespace seamfs::simulation
