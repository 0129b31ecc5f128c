// Recovery from a lost or old metadata store (M5).

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scenarios/metadata_recovery_fixture.h"
#include "shared/cluster/checksummed_frame.h"
#include "shared/cluster/file_layout.h"
#include "shared/placement/layout_planner.h"
#include "simulation/cluster/cluster_operator.h"

namespace seamfs::simulation {
namespace {

using testing::HasSubstr;

TEST_F(MetadataRecoveryTest, RefusesOnHealthyCluster) {
  EXPECT_EQ(get_error_code(run_recovery()), EALREADY);
  EXPECT_EQ(get_error_code(run_recovery({get_backup(), true})), EALREADY);
}

TEST_F(MetadataRecoveryTest, CurrentBackupKeepsSessionsAndOpenFiles) {
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_range(file, kRange));
  cluster.run_for(3s);
  lose_store();
  const auto report = run_recovery();
  ASSERT_OK(report);
  EXPECT_TRUE(report->is_exact());
  ASSERT_OK(verify_range(file, kRange));
  ASSERT_OK(save_range(file, kRange, 2));
  EXPECT_EQ(get_error_code(look_up(kRootInode, "lost+found")), ENOENT);
}

// The blank server lets the empty store serve, under a new revision key and without groups.
TEST_F(MetadataRecoveryTest, ClientContinuesIfBlankServerRegistersFirst) {
  save_file("survey");
  cluster.run_for(3s);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  for (size_t index = 0; index < cluster.get_server_count(); ++index) cluster.stop_server(index);
  cluster.run_for(1s);
  lose_store();
  cluster.get_disk(0).restore_image({});
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  cluster.start_server(0);
  cluster.run_for(15s);
  for (const size_t index : {1, 2}) cluster.start_server(index);

  ASSERT_OK(run_recovery({.accepts_loss = true}));  // The disk of server 0 is missing.
  cluster.run_for(10s);                             // The client replaces its session.
  ASSERT_OK(verify_file("survey"));
}

class BlankServerTest : public MetadataRecoveryTest {
 protected:
  // Registers `blank_server` with an empty store until that has reached a revision that the real
  // store has skipped. Then starts the managers on the real store, and the other servers.
  void register_with_empty_store(size_t blank_server) {
    save_file("survey");
    cluster.run_for(3s);
    for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
    for (size_t index = 0; index < 3; ++index) cluster.stop_server(index);
    cluster.run_for(1s);
    const RecordMap contents = cluster.get_metadata().get_contents();
    const auto head = decode_head(contents.at(keys::kHead)).value();
    lose_store();
    if (blank_server < 3) cluster.get_disk(blank_server).restore_image({});
    for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
    cluster.start_server(blank_server);
    cluster.run_for(15s);
    wire::ManagerRequest request;
    request.mutable_start_scrub();
    for (Revision count = 0; count < head.skipped_revisions(0).begin(); ++count) {
      cluster.send_admin_request(request);
      cluster.run_for(1s);
    }
    cluster.start_server(cluster.get_server_count());  // Changes the map.
    cluster.run_for(3s);
    cluster.stop_server(cluster.get_server_count() - 1);
    edit_store([&](RecordMap& records) { records = contents; });
    for (size_t index = 0; index < 3; ++index) {
      if (index != blank_server) cluster.start_server(index);
    }
  }

  void expect_service(size_t blank_server) {
    cluster.run_for(15s);
    ASSERT_OK(verify_file("survey"));
    EXPECT_TRUE(cluster.wait_for_full_replication());
    EXPECT_TRUE(cluster.get_map().targets.at(blank_server).is_up());
  }
};

TEST_F(BlankServerTest, RestartedServerDoesNotStopTheRealStore) {
  register_with_empty_store(0);
  cluster.start_server(0);
  expect_service(0);
}

TEST_F(BlankServerTest, RunningServerDoesNotStopTheRealStore) {
  register_with_empty_store(3);
  expect_service(3);
}

TEST_F(BlankServerTest, FirstMapWithGroupsIsSavedWithItsOwnKey) {
  register_with_empty_store(3);
  ASSERT_TRUE(cluster.run_until([this] {
    std::string_view bytes = cluster.get_disk(3).get_image().metadata_files.at("state");
    wire::SavedState state;
    return decode_checksummed_frame(bytes, state) && !state.map().groups().empty();
  }));
  cluster.start_server(3);
  expect_service(3);
}

class WitnessTest : public MetadataRecoveryTest {
 protected:
  void lose_power_after_change() {
    ASSERT_OK(start_create(kRootInode, "directory", S_IFDIR).wait_for_result());
    for (size_t index = 0; index < 3; ++index) cluster.stop_server(index, StopMode::kPowerLoss);
    lose_store();
  }
  void expect_inexact_recovery(const std::string& backup, bool accepts_loss = false) {
    const auto report = recover_from_file(backup, accepts_loss);
    ASSERT_OK(report);
    ASSERT_EQ(get_error_code(look_up(kRootInode, "directory")), ENOENT);
    EXPECT_FALSE(report->is_exact());
  }
};

TEST_F(WitnessTest, ChangeBeforeAPowerLossIsReportedAsMissing) {
  const std::string backup = get_backup();
  lose_power_after_change();
  restart_servers();
  expect_inexact_recovery(backup);
}

TEST_F(WitnessTest, ChangeThatOnlyAMissingServerHasStoredIsReportedAsMissing) {
  const std::string backup = get_backup();
  std::map<size_t, DiskImage> images;
  for (const size_t index : {1, 2}) {
    cluster.get_disk(index).set_hung(true);
    images[index] = cluster.get_disk(index).get_image();
  }
  lose_power_after_change();
  for (const auto& [index, image] : images) {
    cluster.get_disk(index).restore_image(image);  // No hung write has reached the disk.
    cluster.get_disk(index).set_hung(false);
    cluster.start_server(index);
  }
  expect_inexact_recovery(backup, /*accepts_loss=*/true);
}

TEST_F(WitnessTest, ChangeWaitsUntilOneDiskHasStoredItsRevision) {
  cluster.run_for(3s);
  for (size_t index = 0; index < 3; ++index) cluster.get_disk(index).set_hung(true);
  const auto creation = start_create(kRootInode, "directory", S_IFDIR);
  cluster.run_for(2s);
  EXPECT_FALSE(creation.is_finished());
  cluster.get_disk(0).set_hung(false);
  ASSERT_OK(creation.wait_for_result());
}

TEST_F(MetadataRecoveryTest, OldStoreIsReplacedByNewerBackup) {
  const auto old_contents = cluster.get_metadata().get_contents();
  save_file("survey");
  cluster.run_for(3s);
  cluster.get_metadata().restore(old_contents);
  restart_servers();
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("survey"));
}

TEST_F(MetadataRecoveryTest, OldStoreIsUsedWithoutBackup) {
  save_file("old");
  const auto old_contents = cluster.get_metadata().get_contents();
  const std::string found_name = save_file("new");
  cluster.get_metadata().restore(old_contents);
  for (size_t server = 0; server < 3; ++server) {
    edit_metadata_files(server, [](RecordMap& files) { files.clear(); });
  }
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("old"));
  ASSERT_OK(verify_found_file(found_name));
}

TEST_F(MetadataRecoveryTest, InexactRecoveryOutlastsASessionWithALongerTimeout) {
  const auto restart_managers = [this](Duration session_timeout) {
    cluster.set_session_timeout(session_timeout);
    edit_store([](RecordMap& /*records*/) {});
  };
  save_file("survey");
  const std::string backup = get_backup();
  restart_managers(40s);
  ASSERT_OK(cluster.connect_client(1));
  ScriptedFile cached_file(cluster, 1, "survey");
  const ByteRange record = get_record_range(0);
  for (int count = 0; count < 4; ++count) ASSERT_OK(verify_range(cached_file, record));
  cluster.get_fabric().isolate_node(get_client_name(1));
  ASSERT_OK(verify_range(cached_file, record));
  restart_managers(3s);
  lose_store();
  ASSERT_OK(recover_from_file(backup));
  save_file("survey", 2);

  const auto read = cached_file.start_read(record);
  cluster.run_for(1s);
  EXPECT_FALSE(read.is_finished()) << "the isolated client has read its outdated cache";
}

TEST_F(MetadataRecoveryTest, OldFileIsReplacedByNewerStore) {
  const std::string backup = get_backup();
  save_file("old");
  const auto old_contents = cluster.get_metadata().get_contents();
  save_file("new");
  cluster.get_metadata().restore(old_contents);
  for (size_t server = 0; server < 3; ++server) {
    edit_metadata_files(server, [](RecordMap& files) { files.clear(); });
  }
  ASSERT_OK(recover_and_reconnect({backup}));
  ASSERT_OK(verify_file("old"));
}

TEST_F(MetadataRecoveryTest, FileDoesNotReplaceANewerBackupThatLacksItsChanges) {
  const std::string first_backup = get_backup();
  save_file("result");
  const std::string second_backup = get_backup();
  lose_store();
  ASSERT_OK(recover_from_file(first_backup));
  save_file("result", 2);
  cluster.run_for(3s);
  lose_store();

  ASSERT_EQ(get_error_code(run_recovery({second_backup})), ENOTRECOVERABLE);
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("result", 2));
}

TEST_F(MetadataRecoveryTest, CorruptBackupsAreNotUsed) {
  save_file("survey");
  std::string corrupt_backup = get_backup();
  corrupt_backup[300] ^= 1;
  lose_store();
  for (const size_t server : {0, 2}) {
    edit_metadata_files(server, [&](RecordMap& files) { files["backup"] = corrupt_backup; });
  }
  EXPECT_EQ(get_error_code(run_recovery({corrupt_backup})), EBADMSG);
  const auto report = recover_and_reconnect();
  ASSERT_OK(report);
  EXPECT_THAT(report->source(), HasSubstr("server-1"));
  ASSERT_OK(verify_file("survey"));
}

TEST_F(MetadataRecoveryTest, NewFilesAreFoundAndDeletedFilesStayDeleted) {
  save_file("kept");
  save_file("deleted");
  const std::string moved_name = save_file("moved") + "-inner";
  const auto directory = start_create(kRootInode, "directory", S_IFDIR).wait_for_result();
  ASSERT_OK(rename_entry(kRootInode, "moved", directory->inode.id(), "inner"));
  const std::string backup = get_backup();
  ASSERT_OK(remove_entry("deleted"));
  ASSERT_OK(rename_entry(directory->inode.id(), "inner", kRootInode, "moved"));
  ASSERT_OK(remove_entry("directory", true));
  const std::string new_name = save_file("new", 2);
  cluster.run_for(5s);
  lose_store();
  restart_servers();

  const auto report = recover_from_file(backup);
  ASSERT_OK(report);
  EXPECT_EQ(report->found_file_count(), 2);
  EXPECT_EQ(report->deleted_file_count(), 2);
  EXPECT_EQ(get_error_code(look_up(kRootInode, "deleted")), ENOENT);
  ASSERT_OK(verify_file("kept"));
  ASSERT_OK(verify_found_file(new_name, 2));
  ASSERT_OK(verify_found_file(moved_name));
  ASSERT_OK(remove_entry("lost+found", true));
  EXPECT_TRUE(cluster.wait_for_full_replication());
}

TEST_F(MetadataRecoveryTest, RepeatedRecoveryFromOneFileReusesNoIdentifier) {
  const std::string backup = get_backup();
  std::array<uint64_t, 3> previous{};
  for (int round = 0; round < 4; ++round) {
    const auto created = start_create(kRootInode, "empty", S_IFREG).wait_for_result();
    ASSERT_OK(created);
    const std::array<uint64_t, 3> current{
        created->inode.id(), cluster.get_client(0).get_session_id(), cluster.get_map().revision};
    EXPECT_THAT(current, testing::Pointwise(testing::Gt(), previous));
    previous = current;
    cluster.run_for(2s);
    lose_store();
    restart_servers();
    ASSERT_OK(recover_from_file(backup));
  }
}

TEST_F(MetadataRecoveryTest, TruncationInOldBackupDropsNoNewerBytes) {
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_range(file, kRange));
  cluster.run_for(3s);
  cluster.get_disk(0).set_hung(true);
  const auto truncation = file.start_truncate(0);
  const std::string backup = get_backup();
  const std::string saved_state = cluster.get_disk(2).get_image().metadata_files.at("state");
  ASSERT_FALSE(decode_backup(backup)->list_records(keys::kTruncation).empty());
  ASSERT_EQ(cluster.get_map().truncations.begin()->second.phase(), wire::Truncation::APPLYING);
  cluster.get_disk(0).set_hung(false);
  ASSERT_OK(truncation.wait_for_result());
  ASSERT_OK(save_range(file, kRange, 2));

  lose_store();
  for (size_t server = 0; server < 3; ++server) {
    edit_metadata_files(server, [&](RecordMap& files) { files["state"] = saved_state; });
  }
  ASSERT_OK(recover_from_file(backup));
  ASSERT_OK(verify_file("survey", 2));
}

class InterruptedTruncationTest : public MetadataRecoveryTest {
 protected:
  // The servers see a later revision than that of their saved maps.
  void advance_revision() {
    ASSERT_OK(ScriptedFile(cluster, 1, "other").close());
    cluster.run_for(2s);
  }

  // Loses the store while the primary for `late_offset` has not learnt of the APPLYING phase.
  void check_recovery(uint64_t size, uint64_t late_offset,
                      const std::function<void()>& before_loss = {}) {
    ScriptedFile file(cluster, 0, "survey");
    ASSERT_OK(save_range(file, kRange));
    const std::string backup = get_backup();
    const GroupId late_group = decode_layout(file.get_inode().layout()).get_group(late_offset);
    const TargetId late_primary = cluster.get_map().groups.at(late_group).primary();
    const HoldId hold = cluster.get_fabric().hold_messages([&](const MessageView& message) {
      return message.destination == get_server_name(late_primary) &&
             std::ranges::count(message.header.manager_response().map_update().truncations(),
                                wire::Truncation::APPLYING, &wire::Truncation::phase) != 0;
    });
    const auto truncation = file.start_truncate(size);
    cluster.run_for(200ms);
    if (before_loss) before_loss();
    ASSERT_FALSE(truncation.is_finished());
    lose_store();
    restart_servers();
    cluster.get_fabric().release_messages(hold);
    ASSERT_OK(recover_from_file(backup));

    ScriptedFile recovered(cluster, 0, "survey");
    const auto bytes = recovered.read(kRange);
    ASSERT_OK(bytes);
    EXPECT_TRUE(*bytes == make_bytes({0, size}) || *bytes == make_bytes(kRange));
  }
};

TEST_F(InterruptedTruncationTest, InterruptedTruncationIsAppliedInAllGroupsOrNone) {
  check_recovery(0, kRange.end - 1);
}

TEST_F(InterruptedTruncationTest, GroupOfTheSizeIsLate) { check_recovery(kChunkBytes + 7, 0); }

TEST_F(InterruptedTruncationTest, TruncationIsResumedFromAnOutdatedMap) {
  ASSERT_OK(cluster.connect_client(1));
  check_recovery(3 * kChunkBytes + 7, 3 * kChunkBytes, [this] { advance_revision(); });
}

TEST_F(InterruptedTruncationTest, TruncationIsAtomicIfTheLateGroupWasWritten) {
  constexpr ByteRange kKeptRange{3 * kChunkBytes, 3 * kChunkBytes + 7};
  ASSERT_OK(cluster.connect_client(1));
  ScriptedFile writer(cluster, 1, "survey");
  const auto write_late_group = [&] {
    ASSERT_OK(save_range(writer, kKeptRange));
    advance_revision();
  };
  check_recovery(kKeptRange.end, kKeptRange.begin, write_late_group);
}

class DivergedHistoryTest : public MetadataRecoveryTest {
 protected:
  static constexpr size_t kServerCount = 8;

  DivergedHistoryTest()
      : MetadataRecoveryTest(
            {.server_count = kServerCount, .client_count = 1, .manager = {.group_count = 12}}) {}
};

TEST_F(DivergedHistoryTest, TruncationThatFinishedInALostHistoryIsNotRepeated) {
  constexpr ByteRange kRecordRange{0, 100};
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_range(file, kRecordRange));
  cluster.run_for(10s);
  const wire::Group group = file.get_group(0);
  std::vector<TargetId> other_targets;
  for (TargetId target = 0; target < kServerCount; ++target) {
    if (std::ranges::count(group.targets(), target) == 0) other_targets.push_back(target);
  }
  const HoldId hold = cluster.get_fabric().hold_messages([&](const MessageView& message) {
    return message.source == get_server_name(group.primary()) &&
           message.header.manager_request().truncation().phase() == wire::Truncation::APPLYING;
  });
  const auto truncation = file.start_truncate(0);
  cluster.run_for(1s);
  ASSERT_FALSE(truncation.is_finished());
  const auto old_contents = cluster.get_metadata().get_contents();

  // Only the members of `group` see the end of the truncation.
  for (const TargetId target : other_targets) cluster.stop_server(target);
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(truncation.wait_for_result());
  ASSERT_OK(save_range(file, kRecordRange, 2));
  for (const TargetId target : group.targets()) cluster.stop_server(target);

  cluster.get_metadata().restore(old_contents);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  for (const TargetId target : other_targets) cluster.start_server(target);
  cluster.run_for(30s);
  ASSERT_EQ(cluster.get_map().truncations.size(), 1);
  for (const TargetId target : group.targets()) cluster.start_server(target);
  ASSERT_EQ(get_error_code(run_recovery()), ENOTRECOVERABLE);
  ASSERT_OK(recover_and_reconnect({.accepts_loss = true}));

  ScriptedFile recovered(cluster, 0, "survey");
  ASSERT_OK(verify_range(recovered, kRecordRange, 2));
}

class RepeatedRecoveryTest : public MetadataRecoveryTest {
 protected:
  RepeatedRecoveryTest()
      : MetadataRecoveryTest(
            {.client_count = 1, .manager = {.group_count = 4, .trash_retention = 24h}}) {}

  // Deletes `name` from lost+found after a backup, recovers from that backup, and looks it up.
  Result<wire::Inode> look_up_deleted_found_file(const std::string& name) {
    const auto directory = look_up(kRootInode, "lost+found");
    SEAMFS_RETURN_IF_ERROR(directory);
    const std::string backup = get_backup();
    EXPECT_TRUE(start_call<void>(&Client::remove, directory->id(), name, false).wait_for_result());
    cluster.run_for(3s);
    lose_store();
    EXPECT_TRUE(recover_from_file(backup));
    return look_up(directory->id(), name);
  }
};

TEST_F(RepeatedRecoveryTest, DeletedNameOfAFoundFileDoesNotReturn) {
  const std::string backup = get_backup();
  const std::string found_name = save_file("survey");
  lose_store();
  ASSERT_OK(recover_from_file(backup));
  ASSERT_OK(look_up(kRootInode, "lost+found"));
  EXPECT_EQ(get_error_code(look_up_deleted_found_file(found_name)), ENOENT);
}

TEST_F(RepeatedRecoveryTest, NameOfAFileThatWasDeletedTwiceDoesNotReturn) {
  const std::string found_name = save_file("deleted") + "-deleted";
  const std::string backup = get_backup();
  ASSERT_OK(remove_entry("deleted"));
  cluster.run_for(3s);
  lose_store();
  ASSERT_OK(recover_from_file(backup));
  EXPECT_EQ(get_error_code(look_up_deleted_found_file(found_name)), ENOENT);
}

TEST_F(RepeatedRecoveryTest, RepeatedRecoveryRevivesNoDeletedName) {
  const std::string found_name = save_file("deleted") + "-deleted";
  const std::string backup = get_backup();
  ASSERT_OK(remove_entry("deleted"));
  const auto recover = [this](const std::string& source) {
    EXPECT_TRUE(start_create(kRootInode, std::to_string(cluster.get_time().count()), S_IFDIR)
                    .wait_for_result());
    cluster.run_for(3s);
    lose_store();
    restart_servers();
    const auto report = recover_from_file(source);
    ASSERT_OK(report);
    EXPECT_FALSE(report->is_exact());
    EXPECT_EQ(get_error_code(look_up(kRootInode, "deleted")), ENOENT);
  };
  recover(backup);
  recover(backup);
  // Later recoveries keep the name in lost+found, and then the name that the user has given.
  recover(get_backup());
  ASSERT_OK(verify_found_file(found_name));
  recover(get_backup());
  ASSERT_OK(verify_file(found_name));
}

TEST_F(MetadataRecoveryTest, OrphanInOldBackupKeepsItsData) {
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(remove_entry("survey"));
  const std::string backup = get_backup();
  ASSERT_OK(save_range(file, kRange));
  save_file("other");
  lose_store();
  ASSERT_OK(recover_from_file(backup));
  cluster.run_for(30s);
  ASSERT_OK(verify_found_file(std::to_string(file.get_inode().id())));
}

TEST_F(MetadataRecoveryTest, NameOfADeletedOpenFileDoesNotReturn) {
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_range(file, kRange));
  const std::string backup = get_backup();
  ASSERT_OK(remove_entry("survey"));
  cluster.run_for(3s);
  lose_store();
  ASSERT_OK(recover_from_file(backup));
  EXPECT_EQ(get_error_code(look_up(kRootInode, "survey")), ENOENT);
}

TEST_F(MetadataRecoveryTest, MembershipFollowsDisksWhenAllMapsAreOld) {
  save_file("survey");
  const std::string backup = get_backup();
  // The first three servers keep their outdated copies.
  for (size_t server = 0; server < 3; ++server) {
    cluster.stop_server(server);
    cluster.start_server(3 + server);
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }
  save_file("survey", 2);
  lose_store();
  for (size_t server = 0; server < 6; ++server) {
    edit_metadata_files(server, [](RecordMap& files) { files.clear(); });
  }
  EXPECT_EQ(get_error_code(recover_from_file(backup)), EINVAL);  // Nothing names the new disks.
  ASSERT_OK(recover_and_reconnect({backup, /*accepts_loss=*/true}));
  ASSERT_OK(verify_file("survey", 2));
}

TEST_F(MetadataRecoveryTest, OneMissingDiskIsNamed) {
  const std::string backup = get_backup();
  const std::string found_name = save_file("survey");
  lose_store();
  cluster.stop_server(1);
  const auto report = recover_from_file(backup, /*accepts_loss=*/true);
  ASSERT_OK(report);
  EXPECT_THAT(report->missing_targets(), testing::ElementsAre(1));
  ASSERT_OK(verify_found_file(found_name));
}

TEST_F(MetadataRecoveryTest, GroupsWaitForTwoMissingDisks) {
  save_file("survey");
  cluster.run_for(3s);
  cluster.stop_server(0);
  save_file("survey", 2);
  lose_store();
  cluster.stop_server(1);
  cluster.stop_server(2);
  cluster.start_server(0);
  const auto refusal = run_recovery();
  ASSERT_EQ(get_error_code(refusal), ENXIO);
  EXPECT_THAT(refusal.error().message, HasSubstr("disk 0 of server-1, disk 0 of server-2"));

  ASSERT_OK(recover_and_reconnect({.accepts_loss = true}));
  EXPECT_EQ(get_error_code(verify_file("survey", 2)), ETIME);
  // They have seen a later revision, so the manager refuses again.
  restart_servers();
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("survey", 2));
}

TEST_F(MetadataRecoveryTest, MissingDiskThatMayHaveRejoinedItsGroupsIsNamed) {
  save_file("survey");
  cluster.start_server(3);
  cluster.stop_server(1);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  cluster.run_for(3s);
  // In the last map of these two, server 1 is in no in-sync set.
  cluster.stop_server(2);
  cluster.stop_server(3);
  cluster.start_server(1);
  save_file("survey", 2);
  lose_store();
  cluster.stop_server(0);
  cluster.stop_server(1);
  cluster.start_server(2);
  cluster.start_server(3);
  const auto refusal = run_recovery();
  ASSERT_EQ(get_error_code(refusal), ENXIO);
  EXPECT_THAT(refusal.error().message, HasSubstr("disk 0 of server-0, disk 0 of server-1"));

  restart_servers();
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("survey", 2));
}

TEST_F(MetadataRecoveryTest, FileOnlyOnMissingDisksIsFoundWhenTheyReturn) {
  // Server 3 follows the map and stores none of the file.
  cluster.start_server(3);
  cluster.run_for(1s);
  wire::ManagerRequest drain;
  drain.mutable_set_draining()->set_server(3);
  drain.mutable_set_draining()->set_is_draining(true);
  cluster.send_admin_request(drain);
  const std::string backup = get_backup();
  const std::string found_name = save_file("survey");
  cluster.run_for(20s);
  lose_store();
  for (size_t server = 0; server < 3; ++server) cluster.stop_server(server);
  cluster.remove_backups();
  const auto report = run_recovery({backup, true});
  ASSERT_OK(report);
  ASSERT_EQ(report->found_file_count(), 0);

  restart_servers();
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_found_file(found_name));
}

TEST_F(MetadataRecoveryTest, LayoutIsCorrectedWhenMissingDisksReturn) {
  const std::string key = keys::make_key(keys::kInode, std::stoull(save_file("survey")));
  cluster.run_for(3s);
  lose_store();
  for (const size_t server : {1, 2}) cluster.stop_server(server);
  ASSERT_OK(run_recovery({.accepts_loss = true}));
  // As if that recovery had derived the layout from a part of the chunks.
  edit_store([&key](RecordMap& contents) {
    std::string& value = contents.at(key);
    ASSERT_OK(remove_record_checksum(key, value, true));
    metadata::InodeRecord record;
    ASSERT_TRUE(record.ParseFromString(value));
    record.mutable_inode()->mutable_layout()->set_group_count(1);
    value = record.SerializeAsString();
    append_record_checksum(key, value);
  });
  cluster.run_for(20s);

  restart_servers();
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("survey"));
}

TEST_F(MetadataRecoveryTest, EarlierAcceptedLossDoesNotAffectAFoundFile) {
  constexpr ByteRange kRecordRange{0, 100};
  cluster.stop_server(0);
  save_file("lost");
  cluster.run_for(7s);
  for (const size_t server : {1, 2}) {
    cluster.stop_server(server);
    cluster.get_disk(server).restore_image({});
  }
  restart_servers();
  cluster.run_for(15s);
  ASSERT_TRUE(ClusterOperator(cluster).accept_loss());
  ASSERT_TRUE(cluster.wait_for_full_replication());
  ASSERT_TRUE(
      std::ranges::any_of(std::views::values(cluster.get_map().groups), &wire::Group::has_loss));
  const std::string backup = get_backup();
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_range(file, kRecordRange));
  ASSERT_OK(file.close());
  lose_store();
  ASSERT_OK(recover_from_file(backup));

  const std::string name = std::to_string(file.get_inode().id());
  ASSERT_OK(rename_entry(look_up(kRootInode, "lost+found")->id(), name, kRootInode, name));
  ScriptedFile found(cluster, 0, name);
  ASSERT_OK(verify_range(found, kRecordRange));
  EXPECT_EQ(found.get_size(), kRecordRange.end);
  ASSERT_OK(save_range(found, kRecordRange, 2));
}

TEST_F(MetadataRecoveryTest, Format1IsMigrated) {
  create_directories(3000);
  save_file("survey");
  const auto is_split_key = [](const auto& record) {
    return record.first.starts_with(keys::kSplit);
  };
  size_t split_key_count = 0;
  edit_store([&](RecordMap& contents) {
    auto head = decode_head(contents.at(keys::kHead)).value();
    head.set_format_version(1);
    head.clear_checksum_state();
    head.clear_state_digest();
    split_key_count = std::erase_if(contents, is_split_key);
    for (auto& [key, value] : contents) ASSERT_OK(remove_record_checksum(key, value, true));
    contents[keys::kHead] = head.SerializeAsString();
  });
  cluster.run_for(5s);
  ASSERT_OK(verify_file("survey"));
  expect_current_backup(2);
  const RecordMap& contents = cluster.get_metadata().get_contents();
  const auto head = decode_head(contents.at(keys::kHead)).value();
  EXPECT_EQ(head.format_version(), keys::kFormatVersion);
  EXPECT_EQ(head.checksum_state(), metadata::Head::ALL_RECORDS);
  EXPECT_GT(split_key_count, 0);
  EXPECT_EQ(std::ranges::count_if(contents, is_split_key), split_key_count);
}

TEST_F(MetadataRecoveryTest, InterruptedRewriteIsRepeated) {
  for (int index = 0; index < 3000; ++index) {
    start_create(kRootInode, std::to_string(index), S_IFDIR);
  }
  save_file("survey");
  cluster.run_for(3s);
  lose_store();
  cluster.run_for(1s);
  const PendingCall<wire::RecoveryReport> call(cluster);
  command.start({}, call.make_callback());
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_metadata().get_contents().size() > 9; }));
  ASSERT_LT(cluster.get_metadata().get_contents().size(), 6000);
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  ASSERT_OK(call.wait_for_result());
  ASSERT_OK(look_up(kRootInode, "2999"));
  ASSERT_OK(verify_file("survey"));
}

class StripeRecoveryTest : public MetadataRecoveryTest {
 protected:
  StripeRecoveryTest()
      : MetadataRecoveryTest(
            {.client_count = 1, .manager = {.group_count = 12, .stripes = {.is_enabled = true}}}) {}

  void add_servers(size_t total_count) {
    while (cluster.get_server_count() < total_count)
      cluster.start_server(cluster.get_server_count());
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }
};

TEST_F(StripeRecoveryTest, LayoutsAndSetsAreRebuiltFromDisks) {
  const std::string backup = get_backup();
  ASSERT_TRUE(cluster.get_map().stripe_sets.empty());
  std::vector<std::string> found_names;
  for (const auto& [server_count, group_count] : {std::pair(3, 12), {4, 4}, {6, 6}}) {
    add_servers(server_count);
    const std::string name = fmt::format("file-{}", server_count);
    found_names.push_back(save_file(name));
    EXPECT_EQ(look_up(kRootInode, name)->layout().group_count(), group_count);
  }
  const wire::StripeSet lost_set = cluster.get_map().stripe_sets.begin()->second;
  lose_store();
  for (size_t server = 0; server < 6; ++server) {
    edit_metadata_files(server, [](RecordMap& files) { files.clear(); });
  }

  EXPECT_EQ(get_error_code(recover_from_file(backup)), EINVAL);  // Nothing names the new disks.
  ASSERT_OK(recover_and_reconnect({backup, /*accepts_loss=*/true}));
  for (const std::string& name : found_names) ASSERT_OK(verify_found_file(name));
  const auto& sets = cluster.get_map().stripe_sets;
  EXPECT_TRUE(sets.at(lost_set.id()).is_retired());
  EXPECT_GT(sets.at(lost_set.id()).epoch(), lost_set.epoch());
  EXPECT_GT(sets.at(lost_set.id()).cleaner_session(), lost_set.cleaner_session());
  EXPECT_GE(sets.rbegin()->first, lost_set.id() + 256);
  EXPECT_FALSE(sets.rbegin()->second.is_retired());
}

TEST_F(StripeRecoveryTest, LayoutDerivedWithoutSomeDisksReturnsNoZeros) {
  constexpr ByteRange kFirstRange{0, 100};
  constexpr ByteRange kLastRange{7 * kChunkBytes, 7 * kChunkBytes + 100};
  const std::string backup = get_backup();
  std::vector<FileLayout> layouts;
  for (int index = 0; index < 60; ++index) {
    ScriptedFile file(cluster, 0, fmt::format("file-{}", index));
    for (const ByteRange range : {kFirstRange, kLastRange}) ASSERT_OK(save_range(file, range));
    ASSERT_OK(file.close());
    layouts.push_back(decode_layout(file.get_inode().layout()));
  }
  add_servers(20);
  cluster.run_for(60s);
  // The layout that this file would get now fits its first chunk and excludes its last one.
  const auto layout = std::ranges::find_if(layouts, [&](const FileLayout& actual) {
    const FileLayout planned =
        plan_file_layout(cluster.get_map(), cluster.get_options().manager.stripes, actual.inode, 0);
    const auto& groups = cluster.get_map().groups;
    const auto& stopped_targets = groups.at(actual.get_group(kLastRange.begin)).targets();
    const auto is_stopped = [&](TargetId target) {
      return std::ranges::count(stopped_targets, target) != 0;
    };
    // Calls wait for a group of the layout that has lost two servers.
    return planned.get_group(0) == actual.get_group(0) &&
           std::ranges::none_of(groups, [&](const auto& entry) {
             return planned.contains_group(entry.first) &&
                    std::ranges::count_if(entry.second.targets(), is_stopped) >= 2;
           });
  });
  ASSERT_NE(layout, layouts.end());
  const wire::Group missing_group =
      cluster.get_map().groups.at(layout->get_group(kLastRange.begin));
  lose_store();
  for (const wire::Member& member : missing_group.in_sync()) cluster.stop_server(member.target());
  cluster.run_for(100ms);
  cluster.remove_backups();
  ASSERT_OK(recover_and_reconnect({backup, true}));

  const std::string name = std::to_string(layout->inode);
  ASSERT_OK(rename_entry(look_up(kRootInode, "lost+found")->id(), name, kRootInode, name));
  ScriptedFile found(cluster, 0, name);
  ASSERT_OK(verify_range(found, kFirstRange));
  EXPECT_EQ(get_error_code(found.read(kLastRange)), EIO);
  EXPECT_EQ(get_error_code(found.get_size()), EIO);
  // These would change other groups than those of the saved bytes.
  EXPECT_EQ(get_error_code(found.truncate(0)), EPERM);
  EXPECT_EQ(get_error_code(save_range(found, kLastRange, 2)), EPERM);

  restart_servers();
  ASSERT_OK(recover_and_reconnect());
  ScriptedFile corrected(cluster, 0, name);
  ASSERT_OK(verify_range(corrected, kLastRange));
  EXPECT_EQ(corrected.get_size(), kLastRange.end);
  ASSERT_OK(save_range(corrected, kLastRange, 2));
}

TEST_F(MetadataRecoveryTest, RemovedServerThatReturnsForTheRecoveryIsNoLongerRemoved) {
  save_file("survey");
  const std::string backup = get_backup();
  cluster.get_fabric().isolate_node(get_server_name(0));
  cluster.run_for(10s);
  wire::ManagerRequest request;
  request.mutable_remove_server()->set_server(0);
  cluster.send_admin_request(request);
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.get_map().targets.at(0).is_removed());
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  lose_store();
  cluster.get_fabric().heal_partitions();
  for (size_t index = 0; index < kManagerCount; ++index) cluster.start_manager(index);
  cluster.run_for(20s);  // The isolated server reconnects.
  ASSERT_OK(recover_from_file(backup));
  ASSERT_OK(verify_file("survey"));
  EXPECT_TRUE(cluster.get_map().targets.at(0).is_up());
  EXPECT_FALSE(cluster.get_map().targets.at(0).is_removed());
}

TEST_F(StripeRecoveryTest, RemovedServersDoNotRejoinASet) {
  constexpr ServerId kRemovedCount = 3;
  add_servers(8);
  save_file("survey");
  for (ServerId server = 0; server < kRemovedCount; ++server) {
    wire::ManagerRequest request;
    request.mutable_set_draining()->set_server(server);
    request.mutable_set_draining()->set_is_draining(true);
    cluster.send_admin_request(request);
    cluster.run_for(60s);
    cluster.stop_server(server);
    cluster.run_for(10s);
    request.mutable_remove_server()->set_server(server);
    cluster.send_admin_request(request);
  }
  const auto count_removed_members = [this] {
    ptrdiff_t member_count = 0;
    for (const auto& [id, set] : cluster.get_map().stripe_sets) {
      member_count += std::ranges::count_if(
          set.members(), [](const auto& member) { return member.target() < kRemovedCount; });
    }
    return member_count;
  };
  cluster.run_for(10s);
  ASSERT_EQ(count_removed_members(), 0);
  const auto old_contents = cluster.get_metadata().get_contents();
  save_file("later");
  cluster.get_metadata().restore(old_contents);
  for (size_t server = kRemovedCount; server < cluster.get_server_count(); ++server) {
    edit_metadata_files(server, [](RecordMap& files) { files.clear(); });
  }
  ASSERT_OK(recover_and_reconnect());
  ASSERT_OK(verify_file("survey"));
  cluster.run_for(120s);
  EXPECT_EQ(count_removed_members(), 0);
}

class SpanRecoveryTest : public StripeRecoveryTest {
 protected:
  // Recovers a file with spans from a backup that lacks it.
  Status recover_file_with_spans() {
    add_servers(6);
    const std::string backup = get_backup();
    ScriptedFile file(cluster, 0, "survey");
    const auto get_range = [](uint64_t index) { return get_record_range(index * 100); };
    for (uint64_t index = 0; index < 20; ++index)
      SEAMFS_RETURN_IF_ERROR(write_range(file, get_range(index)));
    SEAMFS_RETURN_IF_ERROR(save_range(file, kRange));
    SEAMFS_RETURN_IF_ERROR(file.close());
    lose_store();
    SEAMFS_RETURN_IF_ERROR(recover_from_file(backup));
    const std::string name = std::to_string(file.get_inode().id());
    SEAMFS_RETURN_IF_ERROR(verify_found_file(name));
    ScriptedFile found(cluster, 0, name);
    for (uint64_t index = 0; index < 20; ++index)
      SEAMFS_RETURN_IF_ERROR(verify_range(found, get_range(index)));
    return {};
  }
};

TEST_F(SpanRecoveryTest, LayoutIsReadFromTheGroups) { ASSERT_OK(recover_file_with_spans()); }

TEST_F(SpanRecoveryTest, FailsWithoutTheStoredLayout) {
  const DisabledRule rule("U2");
  EXPECT_FALSE(recover_file_with_spans());
}

TEST_F(StripeRecoveryTest, CurrentSetGetsNewEpochAndCleanerSession) {
  add_servers(5);
  const std::string backup = get_backup();
  const std::string found_name = save_file("survey");
  const wire::StripeSet old_set = cluster.get_map().stripe_sets.begin()->second;
  lose_store();
  ASSERT_OK(recover_from_file(backup));
  ASSERT_OK(verify_found_file(found_name));
  const wire::StripeSet& set = cluster.get_map().stripe_sets.at(old_set.id());
  EXPECT_FALSE(set.is_retired());
  EXPECT_GT(set.epoch(), old_set.epoch());
  EXPECT_GT(set.cleaner_session(), old_set.cleaner_session());
}

}  // namespace
}  // namespace seamfs::simulation
