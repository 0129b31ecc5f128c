// Recoveries from disks whose `metadata/state` is unreadable (M5, M12).

#include <gmock/gmock.h>

#include "scenarios/metadata_recovery_fixture.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

class StateLogDamageTest : public MetadataRecoveryTest {
 protected:
  // Saves "kept" and "deleted", takes a backup, and deletes the second file for good.
  void SetUp() override {
    MetadataRecoveryTest::SetUp();
    save_file("kept");
    deleted_inode = std::stoull(save_file("deleted"));
    backup = get_backup();
    for (size_t server = 0; server < 3; ++server) sizes.push_back(get_state_size(server));
    wire::NamespaceRequest removal;
    removal.set_inode(kRootInode);
    removal.set_name("deleted");
    removal.mutable_remove()->set_skips_trash(true);
    ASSERT_OK(execute_call(cluster, 0, removal));
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.get_map().is_deleted(deleted_inode));
    for (size_t server = 0; server < 3; ++server) ASSERT_GT(get_state_size(server), sizes[server]);
    lose_store();
  }
  size_t get_state_size(size_t server) {
    return cluster.get_disk(server).get_image().metadata_files.at("state").size();
  }
  void corrupt_state(size_t server, size_t offset) {
    edit_metadata_files(server, [offset](RecordMap& files) { files.at("state").at(offset) ^= 1; });
  }
  void expect_unverified_file() {
    const auto report = recover_from_file(backup);
    ASSERT_OK(report);
    EXPECT_EQ(report->damaged_state_targets_size(), 3);
    EXPECT_EQ(report->unverified_file_count(), 1);
    ASSERT_OK(verify_file("kept"));
    ScriptedFile file(cluster, 0, "deleted");
    ASSERT_EQ(file.get_inode().id(), deleted_inode);
    EXPECT_EQ(get_error_code(file.read(kRange)), EIO);
    EXPECT_EQ(get_error_code(file.get_size()), EIO);
    ASSERT_OK(remove_entry("deleted"));
  }

  InodeId deleted_inode = 0;
  std::string backup;
  std::vector<size_t> sizes;  // Of the state logs at the time of the backup.
};

TEST_F(StateLogDamageTest, FileOfALostTombstoneIsNotServedAsEmpty) {
  for (size_t server = 0; server < 3; ++server) corrupt_state(server, sizes[server] + 8);
  expect_unverified_file();
}

TEST_F(StateLogDamageTest, BackupIdentifiesDisksWithoutAnyState) {
  for (size_t server = 0; server < 3; ++server) corrupt_state(server, 8);
  expect_unverified_file();
}

TEST_F(StateLogDamageTest, OneIntactStateKeepsTheDeletion) {
  corrupt_state(0, 8);
  corrupt_state(1, sizes[1] + 8);
  cluster.start_server(2);
  const auto report = recover_from_file(backup);
  ASSERT_OK(report);
  EXPECT_EQ(report->unverified_file_count(), 0);
  EXPECT_EQ(get_error_code(look_up(kRootInode, "deleted")), ENOENT);
  ASSERT_OK(verify_file("kept"));
}

TEST_F(MetadataRecoveryTest, OwnDiskWithAnUnreadableStateServes) {
  save_file("survey");
  edit_metadata_files(0, [](RecordMap& files) { files.at("state").at(8) ^= 1; });
  cluster.run_for(5s);
  EXPECT_TRUE(cluster.wait_for_full_replication());
  EXPECT_THAT(ClusterOperator(cluster).get_status().problems(), testing::IsEmpty());
}

}  // namespace
}  // namespace seamfs::simulation
