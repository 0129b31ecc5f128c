// Replicas that lack chunks, beside truncates, abandoned writes and failovers (D2, D5, D6).
#include <spdlog/spdlog.h>

#include "scenarios/replica_integrity_fixture.h"
#include "server/replication/finding_list.h"
#include "server/replication/truncate_record.h"
#include "shared/placement/evidence.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The file has eight chunks, of which some remain only on `backup`.
class LostChunkTest : public ReplicaIntegrityTest {
 protected:
  void SetUp() override {
    save_chunks(8, kInlineBytes);
    cluster.run_for(2s);
  }

  void delete_from_other_members(ByteRange indexes) {
    for (const TargetId target : {primary, other_backup}) delete_chunks(target, indexes);
  }

  void restart_backup() {
    cluster.start_server(backup);
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }

  void write_without_backup(ByteRange range) {
    cluster.stop_server(backup);
    ASSERT_OK(save_range(file, range));
    cluster.run_for(1s);  // The backup also misses the announcement of the commit.
    restart_backup();
  }

  // Stops the primary with a write that no other member has, and makes it `backup`.
  void fail_over_with_abandoned_write(Mutation write) {
    // No mutation that gets the same version meanwhile may reach a backup.
    cluster.get_fabric().block_direction(get_server_name(primary), "");
    write.inode = inode;
    write.version = cluster.get_store(primary).get_group_version(0);
    ++write.version.sequence;
    write.chunk_index = get_chunk_index(write.extents.front().offset);
    write.writers.assign(write.extents.size(), 1);
    cluster.get_target(primary).node.get_runtime().run_exclusive(
        [&] { cluster.get_store(primary).append(write, [] {}); });
    cluster.run_for(300ms);
    cluster.stop_server(primary);
    cluster.get_fabric().reset_connections(get_server_name(primary), "");
    cluster.get_fabric().reconnect_nodes(get_server_name(primary), "");
    std::swap(primary, backup);
    cluster.run_for(3s);
  }

  static Mutation make_inline_write(uint64_t chunk_index) {
    const std::string bytes(10, 'x');
    return {.extents = copy_to_extents(get_range(chunk_index, 2 * kStripedBytes).end,
                                       std::as_bytes(std::span(bytes)))};
  }

  // Truncates the file once in each of the chunks `indexes`, and drops a byte each time.
  void truncate_ascending(ByteRange indexes) {
    for (uint64_t index = indexes.begin; index < indexes.end; ++index) {
      ASSERT_OK(save_range(file, get_range(index, 2)));
      ASSERT_OK(file.truncate(get_range(index, 1).end));
    }
  }

  uint64_t count_backup_bytes() {
    return cluster.get_store(backup).get_file_state(0, inode).stored_bytes;
  }
};

TEST_F(LostChunkTest, BackupKeepsALostChunkOfAFileThatWasWrittenMeanwhile) {
  delete_from_other_members({3, 4});
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    write_without_backup(get_range(0, kInlineBytes));
    EXPECT_NE(cluster.get_store(backup).get_chunk_version({0, inode, 3}), Version{});
    EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
  }
}

TEST_F(LostChunkTest, BackupMergesAWriteToTheLostChunk) {
  delete_from_other_members({3, 4});
  const ByteRange range = get_range(3, kInlineBytes + 10);
  write_without_backup({range.end - 20, range.end});
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes + 10);
  write_without_backup(get_range(0, kInlineBytes));
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes + 10);
}

TEST_F(LostChunkTest, BackupDeletesOnlyTheChunksAboveAMissedTruncate) {
  delete_from_other_members({0, 8});
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(5 * kChunkBytes));
  ASSERT_OK(file.truncate(20 * kChunkBytes));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 5 * kInlineBytes);
}

TEST_F(LostChunkTest, BackupKeepsALostChunkAfterAnInterruptedResync) {
  delete_from_other_members({3, 4});
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_copy);
  });
  start_resync(/*is_disk_empty=*/false);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
  cluster.run_for(500ms);
  cluster.stop_server(backup);
  cluster.get_fabric().release_messages(hold);
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes);
}

TEST_F(LostChunkTest, BackupKeepsAWhollyLostFileOfFormat3) {
  migrate_from_format3();
  delete_from_other_members({0, 8});
  write_without_backup(get_range(8, kInlineBytes));
  EXPECT_EQ(count_backup_bytes(), 9 * kInlineBytes);
  EXPECT_EQ(get_error_code(open_reader().read(get_range(3, kInlineBytes))), EIO);
}

TEST_F(LostChunkTest, BackupAppliesATruncateBesideManyLaterOnes) {
  ScriptedFile other_file(cluster, 0, "other");
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(2 * kChunkBytes + 10));
  for (uint64_t count = 1; count <= replication::kMaxRecordedTruncateCount + 1; ++count) {
    ASSERT_OK(other_file.truncate(count));
    ASSERT_OK(file.truncate((8 + count) * kChunkBytes));
  }
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 2 * kInlineBytes + 10);
  ASSERT_OK(check_replicas(cluster));
}

TEST(TruncateRecordTest, EvictsTruncatesBeyondTheDataFirst) {
  constexpr uint64_t kDataEnd = 2;
  replication::TruncateRecord record("");
  for (uint64_t size = 1; size <= replication::kMaxRecordedTruncateCount + 1; ++size) {
    record.add_truncate({.version = {1, size}, .truncate_size = size}, kDataEnd, {1, size - 1});
  }
  EXPECT_EQ(record.find_truncated_offset({1, 0}), 1);
}

// The parameter tells whether the absent holder was the primary.
class MissedTruncatesTest : public LostChunkTest {};
INSTANTIATE_TEST_SUITE_P(WasPrimary, MissedTruncatesTest, testing::Bool());

TEST_P(MissedTruncatesTest, RecordKeepsTheFirstTruncateThatAHolderMissed) {
  constexpr uint64_t kCount = replication::kMaxRetainedTruncateCount + 10;
  truncate_ascending({8, 8 + replication::kMaxRecordedTruncateCount + 10});
  ASSERT_OK(save_range(file, get_range(200, kInlineBytes)));
  cluster.run_for(2s);
  if (GetParam()) std::swap(primary, backup);
  stop_backup_for_maintenance();
  ASSERT_OK(file.truncate(200 * kChunkBytes));
  truncate_ascending({201, 201 + kCount});
  const FileState state = cluster.get_store(other_backup).get_file_state(0, inode);
  wire::FileMetadata metadata;
  ASSERT_TRUE(metadata.ParseFromString(state.metadata));
  EXPECT_EQ(metadata.truncates_size(), replication::kMaxRetainedTruncateCount);
  cluster.start_server(backup);
  cluster.run_for(10s);
  EXPECT_THAT(run_scrub(), IsEmpty());
  EXPECT_EQ(count_backup_bytes(), state.stored_bytes);
  EXPECT_EQ(open_reader().read(get_range(200, kInlineBytes)), std::string(kInlineBytes, '\0'));
}

TEST_F(LostChunkTest, BytesOfAnEvictedTruncateAreNeitherDeletedNorServed) {
  const DisabledRule rule("D2.absent");  // As if the backup had been replaced meanwhile.
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(2 * kChunkBytes));
  truncate_ascending({9, 9 + replication::kMaxRecordedTruncateCount});
  restart_backup();
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_NE(cluster.get_store(backup).get_chunk_version({0, inode, 3}), Version{});
  EXPECT_EQ(get_error_code(open_reader().read(get_range(3, kInlineBytes))), EIO);
  ASSERT_OK(file.truncate(2 * kChunkBytes));
  EXPECT_THAT(run_scrub(), IsEmpty());
}

TEST_F(LostChunkTest, ReturningDiskAppliesATruncateThatFormat3Stored) {
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(2 * kChunkBytes));
  wire::Format3Truncates truncates;
  wire::Truncate& entry = *truncates.add_entries();
  encode_version(cluster.get_store(primary).get_group_version(0), entry.mutable_version());
  entry.set_inode(inode);
  entry.set_size(2 * kChunkBytes);
  for (const TargetId target : {primary, other_backup}) {
    change_store(target, {.kind = Mutation::Kind::kSetFileState, .size_floor = entry.size()});
  }
  migrate_from_format3(truncates);
  restart_backup();
  ASSERT_OK(check_replicas(cluster));
  EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
}

// The backup has been stopped since before the migration, and no member has stored a truncate.
class MissedMigrationTest : public LostChunkTest {
 protected:
  void migrate_without_truncates() {
    const FileState state = cluster.get_store(primary).get_file_state(0, inode);
    wire::Format3Truncates truncates;
    encode_version(cluster.get_store(primary).get_group_version(0),
                   truncates.mutable_start_version());
    for (const TargetId target : {primary, other_backup, backup}) {
      if (!cluster.is_target_ready(target)) continue;
      change_store(target, {.kind = Mutation::Kind::kSetFileState,
                            .size_floor = state.size_floor,
                            .modification_time_ns = state.modification_time_ns,
                            .stored_layout = state.stored_layout});
    }
    migrate_from_format3(truncates);
  }

  void expect_intact_file(uint64_t size) {
    EXPECT_THAT(run_scrub(), IsEmpty());
    EXPECT_EQ(open_reader().get_size(), size);
    ASSERT_OK(check_replicas(cluster));
  }
};

TEST_F(MissedMigrationTest, BackupAppliesAnUnrecordedTruncate) {
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(2 * kChunkBytes + 10));
  ASSERT_OK(save_range(file, get_range(4, 10), 2));
  migrate_without_truncates();
  restart_backup();
  expect_intact_file(get_range(4, 10).end);
  ScriptedFile reader = open_reader();
  ASSERT_OK(verify_bytes(reader, 3 * kChunkBytes, std::string(kInlineBytes, '\0')));
}

TEST_F(MissedMigrationTest, BackupDropsAWriteOfAnUnrecordedEpoch) {
  fail_over_with_abandoned_write(make_inline_write(9));
  ASSERT_OK(save_range(file, get_range(0, kInlineBytes)));
  migrate_from_format3();
  restart_backup();
  expect_intact_file(get_range(7, kInlineBytes).end);
}

TEST_F(MissedMigrationTest, BackupKeepsALostChunkBelowAnOlderOne) {
  delete_from_other_members({3, 4});
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(get_range(7, 10).end));
  migrate_without_truncates();
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + 10);
  EXPECT_EQ(get_error_code(open_reader().read(get_range(3, kInlineBytes))), EIO);
}

TEST_F(MissedMigrationTest, BackupKeepsLostChunksIfAnOlderOneIsAboveTheSizeFloor) {
  delete_from_other_members({3, 8});
  cluster.stop_server(backup);
  ASSERT_OK(save_range(file, get_range(8, kInlineBytes)));
  migrate_without_truncates();
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 9 * kInlineBytes);
}

TEST_F(MissedMigrationTest, BackupKeepsTheLostChunksOfAnUnchangedFile) {
  delete_from_other_members({0, 8});
  migrate_without_truncates();
  ScriptedFile other_file(cluster, 0, "other");
  cluster.stop_server(backup);
  ASSERT_OK(save_range(other_file, get_range(0, kInlineBytes)));
  migrate_without_truncates();
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes);
}

TEST_F(LostChunkTest, FullListOfFindingsCoversTheOtherDamagedFilesOnly) {
  std::vector<ScriptedFile> files;
  for (size_t index = 0; index <= replication::kMaxFindingFileCount; ++index) {
    files.emplace_back(cluster, 0, fmt::format("damaged-{}", index));
    ASSERT_OK(save_range(files.back(), get_range(0, kInlineBytes)));
    ASSERT_OK(save_range(files.back(), get_range(1, kInlineBytes)));
  }
  migrate_from_format3();
  for (const ScriptedFile& damaged_file : files) {
    inode = damaged_file.get_inode().id();
    delete_chunks(primary, {0, 1});
  }
  run_scrub();
  const auto read_unlisted_file = [&] {
    EXPECT_TRUE(cluster.connect_client(1));
    return ScriptedFile(cluster, 1, files.back().get_inode()).read(get_range(0, kInlineBytes));
  };
  EXPECT_EQ(open_reader().get_size(), get_range(7, kInlineBytes).end);
  restart_servers();
  ASSERT_OK(files.front().truncate(0));
  EXPECT_EQ(get_error_code(read_unlisted_file()), EIO);
  cluster.run_for(10s);
  EXPECT_EQ(get_error_code(read_unlisted_file()), EIO);

  // The list now names the file, so that a truncate ends its finding.
  ASSERT_OK(files.back().truncate(0));
  EXPECT_EQ(read_unlisted_file(), "");
}

TEST(FindingListTest, FullListCoversNoIntactFileBetweenDamagedOnes) {
  constexpr InodeId kEndInode = 4000;
  replication::FindingList findings;
  for (InodeId inode = 2; inode < kEndInode; inode += 2) {
    findings.add_range(wire::Finding::MISSING_BYTES, inode, {0, 1});
  }
  replication::FindingList decoded;
  decoded.add_findings(findings.encode());
  for (InodeId inode = 2; inode < kEndInode; ++inode) {
    ASSERT_EQ(decoded.covers_file(inode), inode % 2 == 0) << "inode=" << inode;
  }
}

TEST_F(LostChunkTest, GrowthDropsNoBytesThatThePrimaryLacks) {
  delete_chunks(primary, {4, 8});
  const auto grow = [this](Client& client, Callback<void> callback) {
    client.extend_file(file.get_handle(), 5 * kChunkBytes, std::move(callback));
  };
  ASSERT_OK(start_client_call<void>(cluster, 0, grow).wait_for_result());
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes);
}

TEST_F(LostChunkTest, KnownLossOfFormat3IsNeitherAHoleNorAShorterSize) {
  migrate_from_format3();
  delete_chunks(primary, {3, 4});
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  ScriptedFile reader = open_reader();
  EXPECT_EQ(get_error_code(reader.read(get_range(3, kInlineBytes))), EIO);
  EXPECT_EQ(reader.get_size(), get_range(7, kInlineBytes).end);
  const uint64_t hole_offset = get_range(3, kInlineBytes).end;
  ASSERT_OK(verify_bytes(reader, hole_offset, std::string(10, '\0')));

  delete_chunks(primary, {7, 8});
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  restart_servers();
  reader = open_reader();
  EXPECT_EQ(get_error_code(reader.get_size()), EIO);
  EXPECT_EQ(get_error_code(reader.read(get_range(7, kInlineBytes))), EIO);
  ASSERT_OK(verify_range(reader, get_range(2, kInlineBytes)));
  ASSERT_OK(file.truncate(5 * kChunkBytes));
  EXPECT_EQ(open_reader().get_size(), 5 * kChunkBytes);
}

TEST_F(LostChunkTest, KnownLossOfAWriteOnceFileIsNotOverwritten) {
  wire::NamespaceRequest request;
  request.set_inode(inode);
  request.mutable_set_protection()->set_is_protected(true);
  request.mutable_set_protection()->set_is_write_once(true);
  ASSERT_OK(execute_call(cluster, 0, request));
  migrate_from_format3();
  delete_chunks(primary, {3, 4});
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  const ByteRange lost = get_range(3, kInlineBytes);
  const ByteRange hole{lost.end, lost.end + 10};
  EXPECT_EQ(get_error_code(save_range(file, {lost.begin, hole.end}, 2)), EPERM);
  cluster.stop_server(primary);
  ScriptedFile reader = open_reader();
  ASSERT_OK(verify_range(reader, lost));
  ASSERT_OK(verify_range(reader, hole, 2));
}

TEST_F(LostChunkTest, ScrubRepairsThePrimaryAndKeepsTheVersions) {
  ASSERT_OK(save_range(file, get_range(7, kStripedBytes)));
  const std::vector<Version> versions =
      cluster.get_store(primary).list_references({0, inode, 7}, kWholeFile).versions;
  ASSERT_OK(save_range(file, get_range(0, kInlineBytes)));
  delete_from_other_members({3, 8});
  ScriptedFile reader = open_reader();
  const auto waiting_read = reader.start_read_when_saved(get_range(3, kInlineBytes), 60s);
  ASSERT_THAT(run_scrub(), IsEmpty());
  EXPECT_EQ(waiting_read.wait_for_result(1s), make_bytes(get_range(3, kInlineBytes)));
  ASSERT_OK(verify_range(reader, get_range(7, kStripedBytes)));
  ASSERT_OK(check_replicas(cluster));
  start_resync(/*is_disk_empty=*/true);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_EQ(cluster.get_store(backup).list_references({0, inode, 7}, kWholeFile).versions,
            versions);
}

TEST_F(LostChunkTest, ResyncRepairsThePrimaryFromABackupThatMissedNoWriteOfTheFile) {
  delete_from_other_members({3, 4});
  ScriptedFile other_file(cluster, 0, "other");
  cluster.stop_server(backup);
  ASSERT_OK(save_range(other_file, get_range(0, kInlineBytes)));
  restart_backup();
  EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
  ScriptedFile reader = open_reader();
  ASSERT_OK(verify_range(reader, get_range(3, kInlineBytes)));
}

TEST_F(LostChunkTest, ResyncRepairsThePrimaryFromTheBackupWithTheNewestWrite) {
  cluster.stop_server(backup);
  ASSERT_OK(save_range(file, get_range(3, kInlineBytes), 2));
  delete_chunks(primary, {3, 4});
  restart_backup();
  EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
  ScriptedFile reader = open_reader();
  ASSERT_OK(verify_range(reader, get_range(3, kInlineBytes), 2));
  ASSERT_OK(check_replicas(cluster));
}

TEST_F(LostChunkTest, BytesThatALostWriteReplacedAreNeverServed) {
  cluster.stop_server(backup);
  ASSERT_OK(save_range(file, get_range(3, kInlineBytes), 2));
  delete_from_other_members({3, 4});
  restart_backup();
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  std::set<TargetId> primaries;
  for (const TargetId target : {primary, other_backup, backup}) {
    wire::ManagerRequest request;
    request.mutable_remove_server()->set_server(target);
    primaries.insert(file.get_group(0).primary());
    EXPECT_EQ(get_error_code(open_reader().read(get_range(3, kInlineBytes))), EIO);
    if (target == backup) break;
    cluster.stop_server(target);
    cluster.run_for(2s);
    cluster.send_admin_request(request);
    cluster.start_server(cluster.get_server_count());
    cluster.run_for(20s);
  }
  EXPECT_TRUE(primaries.contains(backup));
}

TEST_F(LostChunkTest, RepairUndoesNoConcurrentWriteOrTruncate) {
  delete_chunks(primary, {7, 8});
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_merge_reply);
  });
  start_scrub();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
  ASSERT_OK(write_range(file, get_range(7, 10), 2));
  const auto truncation = file.start_truncate(get_range(7, 50).end);
  cluster.run_for(300ms);
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(truncation.wait_for_result());
  cluster.run_for(2s);
  ScriptedFile reader = open_reader();
  ASSERT_OK(verify_range(reader, get_range(7, 10), 2));
  ASSERT_OK(verify_range(reader, {get_range(7, 10).end, reader.get_size().value()}));
  EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
}

TEST_F(LostChunkTest, BackupKeepsLostBytesBelowATruncateInTheirChunk) {
  delete_from_other_members({7, 8});
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(get_range(7, 2 * kInlineBytes).end));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes);
}

TEST_F(LostChunkTest, BackupCropsALostReferenceAtTheSmallestMissedTruncate) {
  ASSERT_OK(save_range(file, get_range(7, kStripedBytes)));
  cluster.run_for(2s);
  delete_from_other_members({7, 8});
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(get_range(7, 30).end));
  ASSERT_OK(file.truncate(get_range(7, 60).end));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + 30);
  ASSERT_OK(check_replicas(cluster));
  write_without_backup(get_range(7, 10));
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + 30);
}

TEST_F(LostChunkTest, BackupKeepsLostBytesBesideAWriteWhoseCommitItMissed) {
  delete_from_other_members({3, 4});
  const uint64_t offset = get_range(3, 2 * kInlineBytes).end;
  ASSERT_OK(save_range(file, {offset, offset + kInlineBytes}));
  write_without_backup({offset, offset + kInlineBytes});
  EXPECT_EQ(count_backup_bytes(), 9 * kInlineBytes);
}

TEST_F(LostChunkTest, BackupKeepsALostReferenceBesideAWriteWhoseCommitItMissed) {
  ASSERT_OK(save_range(file, get_range(3, kStripedBytes)));
  cluster.run_for(2s);
  delete_from_other_members({3, 4});
  const uint64_t offset = get_range(3, kStripedBytes).end;
  ASSERT_OK(save_range(file, {offset, offset + kInlineBytes}));
  write_without_backup({offset, offset + kInlineBytes});
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes + kStripedBytes);
}

TEST_F(LostChunkTest, BackupDropsAnAbandonedReference) {
  ASSERT_OK(save_range(file, get_range(3, kStripedBytes)));
  ChunkData source = cluster.get_store(backup).list_references({0, inode, 3}, kWholeFile);
  for (Extent& extent : source.extents) extent.offset += 6 * kChunkBytes;
  fail_over_with_abandoned_write({.extents = source.extents});
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + kStripedBytes);
  EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
}

TEST_F(LostChunkTest, BackupKeepsALostReferenceBesideAnUncommittedWrite) {
  ASSERT_OK(save_range(file, get_range(3, kStripedBytes)));
  fail_over_with_abandoned_write(make_inline_write(3));
  delete_from_other_members({3, 5});
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + kStripedBytes);
  ScriptedFile reader = open_reader();
  ASSERT_OK(verify_range(reader, get_range(3, kStripedBytes)));
  ASSERT_OK(check_replicas(cluster));
}

// Changes the file while the backup's resync waits for a message of the primary.
class LostChunkResyncTest : public LostChunkTest {
 protected:
  void SetUp() override {
    LostChunkTest::SetUp();
    ASSERT_OK(save_range(file, get_range(7, kStripedBytes)));
    cluster.run_for(2s);
    delete_from_other_members({7, 8});
  }

  // The held reply keeps the primary from ending the resync. Its later entries follow the copies
  // that it has sent so far.
  void pause_resync(bool is_after_copies) {
    const auto is_held = [is_after_copies](const wire::GroupMessage& item) {
      return is_after_copies ? item.is_copy_durable() : item.has_difference();
    };
    hold = cluster.get_fabric().hold_messages([is_held](const MessageView& message) {
      return std::ranges::any_of(message.header.peer_message().batch().messages(), is_held);
    });
    start_resync(/*is_disk_empty=*/false);
    ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
    cluster.run_for(200ms);
  }

  void finish_resync() {
    cluster.run_for(200ms);
    cluster.get_fabric().release_messages(hold);
    ASSERT_TRUE(cluster.wait_for_full_replication());
  }

  HoldId hold{};
};

INSTANTIATE_TEST_SUITE_P(IsAfterCopies, LostChunkResyncTest, testing::Bool());

TEST_P(LostChunkResyncTest, BackupKeepsALostReferenceThatATruncateCrops) {
  pause_resync(GetParam());
  ASSERT_OK(file.truncate(get_range(7, 60).end));
  ASSERT_OK(file.truncate(get_range(7, 30).end));
  finish_resync();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + 30);
  write_without_backup(get_range(0, kInlineBytes));
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + 30);
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
}

TEST_P(LostChunkResyncTest, BackupKeepsACroppedReferenceAfterAnInterruptedResync) {
  pause_resync(GetParam());
  ASSERT_OK(file.truncate(get_range(7, 30).end));
  cluster.run_for(200ms);
  cluster.stop_server(backup);
  cluster.get_fabric().release_messages(hold);
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + 30);
}

// With `true`, the primary receives the finding only after the truncate.
TEST_P(LostChunkResyncTest, TruncateEndsAFindingOfTheResync) {
  Fabric& fabric = cluster.get_fabric();
  const auto hold_items = [&](auto is_held) {
    return fabric.hold_messages([is_held](const MessageView& message) {
      return std::ranges::any_of(message.header.peer_message().batch().messages(), is_held);
    });
  };
  hold = hold_items(GetParam() ? &wire::GroupMessage::has_is_copy_durable
                               : &wire::GroupMessage::has_totals);
  start_resync(/*is_disk_empty=*/false);
  ASSERT_TRUE(cluster.run_until([&] { return fabric.get_held_count(hold) > 0; }));
  ASSERT_OK(file.truncate(7 * kChunkBytes));
  fabric.release_messages(hold);
  // A scrub would end the finding too, but only after its first request.
  hold = hold_items(&wire::GroupMessage::has_digest_request);
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_map().groups.at(0).in_sync_size() == 3; }));
  EXPECT_EQ(open_reader().get_size(), 7 * kChunkBytes);
}

TEST_P(LostChunkResyncTest, BackupAppliesWritesToTheLostChunk) {
  pause_resync(GetParam());
  const uint64_t offset = get_range(7, kStripedBytes).end;
  ASSERT_OK(save_range(file, {offset, offset + 10}));
  ASSERT_OK(save_range(file, {offset + 10, offset + 20}));
  finish_resync();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + kStripedBytes + 20);
}

TEST_F(LostChunkTest, BackupAppliesARepeatedTruncateBesideAnAbandonedWrite) {
  ASSERT_OK(file.truncate(kInlineBytes));
  save_chunks(1100, kInlineBytes);
  fail_over_with_abandoned_write(make_inline_write(1099));
  ASSERT_OK(file.truncate(kInlineBytes));
  ASSERT_OK(save_range(file, get_range(1099, kInlineBytes)));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 2 * kInlineBytes);
  EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
}

TEST_F(LostChunkTest, FindingOutlastsTheHandover) {
  for (const TargetId target : {backup, file.get_group(0).targets(1)}) {
    change_store(target, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
  }
  cluster.stop_server(primary);
  ASSERT_OK(save_range(file, get_range(0, kInlineBytes)));
  cluster.start_server(primary);
  cluster.run_for(10s);
  ASSERT_EQ(cluster.get_map().groups.at(0).primary(), primary);
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
}

TEST_F(LostChunkTest, FindingOutlastsAScrubDuringTheResync) {
  delete_from_other_members({3, 4});
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_totals);
  });
  start_resync(/*is_disk_empty=*/false);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
  start_scrub();
  ASSERT_TRUE(
      cluster.run_until([] { return test_hooks::path_counts["scrub.group_complete"] > 0; }));
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(10s);
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
}

TEST_F(LostChunkTest, FindingOutlastsAScrubWithoutTheMemberThatDiffers) {
  migrate_from_format3();
  delete_from_other_members({3, 4});
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  cluster.stop_server(backup);
  cluster.run_for(5s);
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  restart_backup();
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
}

TEST_F(LostChunkTest, FindingOutlastsAScrubOfThreeOtherHolders) {
  migrate_from_format3();
  // No move begins while a file has a finding, so this one waits in its resync.
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_page);
  });
  drain_other_backup();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
  delete_from_other_members({3, 4});
  start_scrub();
  ASSERT_TRUE(
      cluster.run_until([] { return test_hooks::path_counts["scrub.inconsistent_chunk"] > 0; }));
  stop_backup_for_maintenance();
  cluster.run_for(1s);
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(20s);
  ASSERT_EQ(list_holders(cluster.get_map().groups.at(0)).size(), 4);
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(get_error_code(open_reader().read(get_range(3, kInlineBytes))), EIO);
}

TEST_F(LostChunkTest, EveryMemberStoresTheFindingOfAResync) {
  delete_from_other_members({3, 4});
  write_without_backup(get_range(0, kInlineBytes));
  for (const TargetId target : cluster.get_map().groups.at(0).targets()) {
    wire::ReplicaMetadata metadata;
    ASSERT_TRUE(metadata.ParseFromString(cluster.get_store(target).get_group_metadata(0)));
    EXPECT_EQ(metadata.scrub().findings_size(), 1) << "target=" << target;
  }
}

// The primary of the file's second group loses its chunk and its file state before a truncate.
class LostFileStateTest : public ReplicaIntegrityTest {
 protected:
  LostFileStateTest() : ReplicaIntegrityTest(make_two_group_options()) {}

  static ClusterOptions make_two_group_options() {
    ClusterOptions options = make_options();
    options.manager.group_count = 2;
    return options;
  }

  void SetUp() override {
    ASSERT_OK(save_range(file, lost_range));
    cluster.run_for(10s);
    group = file.get_group(lost_range.begin);
    ASSERT_NE(group.id(), file.get_group(0).id());
    inode = file.get_inode().id();
    ASSERT_EQ(group.primary(), group.targets(0));
    delete_file_rows(group.primary());
  }

  void delete_file_rows(TargetId target) {
    for (const auto kind : {Mutation::Kind::kReplaceChunk, Mutation::Kind::kSetFileState}) {
      change_store(target, {.kind = kind, .group = group.id(), .chunk_index = 1});
    }
  }

  const ByteRange lost_range = get_range(1, kInlineBytes);
  wire::Group group;
};

TEST_F(LostFileStateTest, TruncateReachesTheOnlyHolderOfTheFileAfterItsAbsence) {
  delete_file_rows(group.targets(1));
  cluster.stop_server(group.targets(2));
  ASSERT_OK(file.truncate(0));
  ASSERT_OK(save_range(file, {lost_range.end, lost_range.end + 10}));
  cluster.start_server(group.targets(2));
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_THAT(run_scrub(), IsEmpty());
  EXPECT_EQ(open_reader().read(lost_range), std::string(lost_range.size(), '\0'));
}

// The running replicas lose the record of the truncate.
TEST_F(LostFileStateTest, ScrubRestoresNoTruncatedBytes) {
  cluster.stop_server(group.targets(2));
  ASSERT_OK(file.truncate(0));
  for (const int index : {0, 1}) delete_file_rows(group.targets(index));
  cluster.start_server(group.targets(2));
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(get_error_code(open_reader().read(lost_range)), EIO);
  ASSERT_OK(file.truncate(0));
  EXPECT_THAT(run_scrub(), IsEmpty());
  EXPECT_EQ(open_reader().get_size(), 0);
}

TEST_F(LostFileStateTest, ScrubRestoresNoTruncatedBytesAfterALaterWrite) {
  ASSERT_OK(file.truncate(0));
  ASSERT_OK(save_range(file, {lost_range.end, lost_range.end + 10}));
  EXPECT_THAT(run_scrub(), IsEmpty());
  EXPECT_EQ(open_reader().read(lost_range), std::string(lost_range.size(), '\0'));
}

TEST_F(LostFileStateTest, NextPrimaryServesNoTruncatedBytes) {
  ASSERT_OK(file.truncate(0));
  cluster.stop_server(group.primary());
  cluster.run_for(5s);
  EXPECT_EQ(open_reader().get_size(), 0);
}

TEST_F(LostFileStateTest, TruncateOutlastsTheFailureOfAProbedBackup) {
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_totals);
  });
  const auto truncation = file.start_truncate(0);
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) >= 2; }));
  cluster.stop_server(group.targets(2));
  cluster.get_fabric().release_messages(hold);
  ASSERT_OK(truncation.wait_for_result());
  EXPECT_EQ(cluster.get_store(group.targets(1)).get_file_state(group.id(), inode).get_size(), 0);
}

TEST_F(LostFileStateTest, TruncateCommitsNothingInAGroupWithoutTheFile) {
  delete_file_rows(group.targets(1));
  delete_file_rows(group.targets(2));
  const Version version = cluster.get_store(group.primary()).get_group_version(group.id());
  ASSERT_OK(file.truncate(0));
  EXPECT_EQ(cluster.get_store(group.primary()).get_group_version(group.id()), version);
}

// Mixes writes, truncates, abandoned writes and restarts. If `has_damage`, one target also loses
// chunks while it is the primary.
class RandomLossTest : public LostChunkTest {
 public:
  void TestBody() override {}

  void run_seed(uint64_t seed, bool has_damage) {
    SetUp();
    Random random(seed);
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      expected_chunks_[index] = make_bytes(get_range(index, kInlineBytes));
    }
    for (uint64_t step = 2; step < 30 && !HasFailure(); ++step) run_step(random, step, has_damage);
    if (stopped_target_) cluster.start_server(*stopped_target_);
    ASSERT_TRUE(cluster.wait_for_full_replication());
    const bool has_findings = !run_scrub().empty();
    EXPECT_TRUE(has_damage || test_hooks::path_counts["replication.resync_kept_chunk"] == 0);
    ScriptedFile reader = open_reader();
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      const auto bytes = reader.read(get_range(index, 3 * kStripedBytes));
      if (has_findings && get_error_code(bytes) == EIO) continue;
      ASSERT_OK(bytes);
      const std::string stored = bytes->substr(0, bytes->find_last_not_of('\0') + 1);
      EXPECT_TRUE(stored == expected_chunks_[index])
          << "chunk_index=" << index << " size=" << stored.size();
    }
    if (!has_findings) ASSERT_OK(check_replicas(cluster));
  }

 private:
  static constexpr uint64_t kChunkCount = 8;

  void run_step(Random& random, uint64_t step, bool has_damage) {
    const uint64_t index = random.draw_index(kChunkCount);
    const uint64_t size = random.choose_value<uint64_t>({10, kInlineBytes, kStripedBytes});
    const uint64_t choice = random.draw_index(8);
    primary = file.get_group(0).primary();
    spdlog::info("step={} choice={} chunk_index={} size={} primary={}", step, choice, index, size,
                 primary);
    if (choice < 3) {
      ASSERT_OK(save_range(file, get_range(index, size), step));
      expected_chunks_[index].replace(0, size, make_bytes(get_range(index, size), step));
    } else if (choice == 3) {
      ASSERT_OK(file.truncate(get_range(index, size).end));
      expected_chunks_[index] = expected_chunks_[index].substr(0, size);
      for (uint64_t later = index + 1; later < kChunkCount; ++later) expected_chunks_[later] = {};
    } else if (choice == 4) {
      if (has_damage && primary == damaged_target_.value_or(primary)) {
        damaged_target_ = primary;
        delete_chunks(primary, {index, index + 1});
      }
    } else if (stopped_target_) {
      cluster.start_server(*std::exchange(stopped_target_, std::nullopt));
      cluster.run_for(3s);
      ASSERT_TRUE(cluster.wait_for_full_replication());
      if (has_damage) run_scrub();
    } else if (choice == 5) {
      stopped_target_ = primary;
      fail_over_with_abandoned_write(make_inline_write(index));
    } else {
      stopped_target_ = file.get_group(0).targets(static_cast<int>(random.draw_index(3)));
      cluster.stop_server(*stopped_target_);
      cluster.run_for(3s);
    }
  }

  std::array<std::string, kChunkCount> expected_chunks_;
  std::optional<TargetId> stopped_target_;
  std::optional<TargetId> damaged_target_;
};

TEST(RandomLostChunkTest, ReadsReturnTheSavedBytesOrFail) {
  const char* count = std::getenv("SEAMFS_LOSS_SEED_COUNT");
  for (uint64_t seed = 1; seed <= (count != nullptr ? std::stoul(count) : 24) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomLossTest().run_seed(seed, /*has_damage=*/seed % 3 != 0);
  }
}

}  // namespace
}  // namespace seamfs::simulation
