// Backups of the metadata (M5, M7).

#include "scenarios/metadata_recovery_fixture.h"

namespace seamfs::simulation {
namespace {

TEST_F(MetadataRecoveryTest, BackupEqualsStoreThatChangesDuringItsScan) {
  for (int index = 0; index < 3000; ++index) {
    start_create(kRootInode, std::to_string(index), S_IFDIR);
  }
  cluster.run_for(2s);
  cluster.start_manager(cluster.find_leader().value());
  for (int index = 0; index < 300; ++index) {
    ASSERT_OK(rename_entry(kRootInode, std::to_string(999 - index), kRootInode,
                           std::to_string(1000 + index)));
    cluster.run_for(10ms);
    // Every backup that a disk has kept is a state in which each name has its inode.
    const auto image = decode_backup(cluster.get_disk(2).get_image().metadata_files.at("backup"));
    ASSERT_OK(image);
    ASSERT_EQ(std::ranges::distance(image->list_records(keys::kEntry)) + 1,
              std::ranges::distance(image->list_records(keys::kInode)));
  }
  for (size_t server = 0; server < 3; ++server) expect_current_backup(server);
}

TEST_F(MetadataRecoveryTest, BackupGrowsOnlyByChanges) {
  for (int index = 0; index < 1000; ++index) {
    start_create(kRootInode, std::to_string(index), S_IFDIR);
  }
  const std::string backup = get_backup();
  cluster.run_for(30s);
  EXPECT_EQ(get_backup(), backup);
  ASSERT_OK(remove_entry("7", true));
  EXPECT_TRUE(get_backup().starts_with(backup));
  EXPECT_LT(get_backup().size(), backup.size() + kKiB);
  expect_current_backup(2);
}

TEST_F(MetadataRecoveryTest, AcknowledgedRenameSurvives) {
  save_file("live");
  cluster.run_for(3s);
  ASSERT_OK(start_create(kRootInode, "directory", S_IFDIR).wait_for_result());
  ASSERT_OK(rename_entry(kRootInode, "live", kRootInode, "finished"));
  lose_store();
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("finished"));
}

TEST_F(MetadataRecoveryTest, ChangeWaitsForTwoServersButNotForHungDisks) {
  cluster.run_for(3s);
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    const wire::ManagerRequest& request = message.header.manager_request();
    return message.source != get_server_name(0) &&
           (request.has_disk_reply() || request.has_heartbeat());
  });
  const auto creation = start_create(kRootInode, "held", S_IFDIR);
  cluster.run_for(1s);
  EXPECT_FALSE(creation.is_finished());
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(creation.wait_for_result());

  for (const auto& [disk, timeout] : {std::pair(2, 50ms), {1, 1000ms}}) {
    cluster.get_disk(disk).set_hung(true);
    const auto next_creation = start_create(kRootInode, std::to_string(disk), S_IFDIR);
    cluster.run_for(timeout);
    EXPECT_TRUE(next_creation.is_finished());
  }
}

TEST_F(MetadataRecoveryTest, RenameDuringFirstScanOfTermIsReportedAsMissing) {
  create_directories(10'000);
  for (const bool restarts_servers : {false, true}) {
    cluster.run_for(5s);
    // The scan must outlast the client's reconnect, for which the rename waits (M11).
    cluster.get_metadata().set_faults({.min_latency = 20ms, .max_latency = 20ms});
    cluster.start_manager(cluster.find_leader().value());
    ASSERT_OK(rename_entry(kRootInode, "1", kRootInode, "renamed"));
    cluster.get_metadata().set_faults({});
    lose_store();
    if (restarts_servers) restart_servers();
    const auto report = recover_and_reconnect();
    ASSERT_OK(report);
    ASSERT_OK(look_up(kRootInode, "1"));
    EXPECT_FALSE(report->is_exact());
  }
}

TEST_F(MetadataRecoveryTest, RenameThatOnlyMissingServersHaveSeenIsReportedAsMissing) {
  save_file("live");
  cluster.run_for(10s);
  cluster.stop_server(0);
  ASSERT_OK(rename_entry(kRootInode, "live", kRootInode, "finished"));
  lose_store();
  for (const size_t server : {1, 2}) cluster.stop_server(server);
  cluster.start_server(0);
  const auto report = run_recovery({.accepts_loss = true});
  ASSERT_OK(report);
  EXPECT_FALSE(report->is_exact());
}

TEST_F(MetadataRecoveryTest, BackupStaysCurrentWhileItsSuccessorIsWritten) {
  create_directories(3000);
  cluster.run_for(3s);
  const auto& files = cluster.get_disk(2).get_image().metadata_files;
  const auto is_scanning = [&files] { return files.contains("backup.new"); };
  for (int index = 0; !is_scanning(); ++index) {
    const auto creation = start_create(kRootInode, fmt::format("{:0250}", index), S_IFDIR);
    if (index % 100 == 0) ASSERT_OK(creation.wait_for_result());
  }
  ASSERT_OK(rename_entry(kRootInode, "1", kRootInode, "renamed"));
  ASSERT_TRUE(is_scanning());
  lose_store();
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(look_up(kRootInode, "renamed"));
}

}  // namespace
}  // namespace seamfs::simulation
