// A copy or a finding is deleted only after a proof that nothing is lost with it (D2 to D4, D8).
#include "scenarios/expected_failure.h"
#include "scenarios/replica_integrity_fixture.h"
#include "shared/placement/membership.h"
#include "tools/admin/maintenance.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The file has eight inline chunks. Only `backup` keeps `kDamagedIndex` intact.
class LastIntactCopyTest : public ReplicaIntegrityTest {
 protected:
  static constexpr uint64_t kDamagedIndex = 3;

  void SetUp() override {
    save_chunks(8, kInlineBytes);
    cluster.run_for(7s);
  }

  // Restarts a running server, which empties its caches.
  void corrupt_chunk(TargetId target, uint64_t version = 1) {
    const bool is_running = cluster.is_target_ready(target);
    cluster.stop_server(target);
    const std::string bytes = make_bytes(damaged_range, version);
    ASSERT_TRUE(cluster.get_disk(target).corrupt_extent(
        copy_to_extents(0, std::as_bytes(std::span(bytes))).front().data));
    if (is_running) cluster.start_server(target);
  }

  // The scrub does not repair bytes of format 3.
  void report_missing_chunk() {
    migrate_from_format3();
    delete_chunk_from_other_members();
    ASSERT_THAT(run_scrub(), ElementsAre(inode));
  }

  void wait_for_replacement_of_backup() {
    ASSERT_TRUE(cluster.run_until([this] { return !is_holder(get_group(), backup); }, 120s));
    ASSERT_TRUE(cluster.wait_for_full_replication());
    cluster.run_for(7s);
  }

  void drain_backup() {
    wire::ManagerRequest request;
    request.mutable_set_draining()->set_server(backup);
    request.mutable_set_draining()->set_is_draining(true);
    cluster.send_admin_request(request);
  }

  // Replaces `backup`, whose copy must then be deleted without a resync.
  void expect_redundant_copy() {
    ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
    test_hooks::path_counts.clear();
    start_backup_as_draining();
    EXPECT_GT(test_hooks::path_counts["replication.surplus_bytes_absent"], 0);
    EXPECT_EQ(test_hooks::path_counts["manager.copy_retained"], 0);
    EXPECT_FALSE(has_copy(backup));
  }

  void delete_chunk_from_other_members(uint64_t index = kDamagedIndex) {
    for (const TargetId target : {primary, other_backup}) delete_chunks(target, {index, index + 1});
  }

  // Keeps the balancer from assigning the group to `backup` again.
  void start_backup_as_draining() {
    drain_backup();
    cluster.start_server(backup);
    cluster.run_for(30s);
  }

  // `backup` misses a write of `version`, which `damaged_range` has afterwards. It returns while
  // only the rebuilt replica runs, and the two corrupt ones return later.
  void resync_backup_from_placeholders(ByteRange missed_range, uint64_t version) {
    cluster.stop_server(backup);
    ASSERT_OK(save_range(file, missed_range, version));
    cluster.run_for(7s);
    const std::array corrupt_targets{primary, other_backup};
    for (const TargetId target : corrupt_targets) corrupt_chunk(target, version);
    ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
    for (const TargetId target : corrupt_targets) {
      cluster.stop_server(target);
      cluster.run_for(3s);
    }
    cluster.start_server(backup);
    cluster.run_for(15s);
    for (const TargetId target : corrupt_targets) cluster.start_server(target);
    cluster.run_for(15s);
  }

  const wire::Group& get_group() { return cluster.get_map().groups.at(0); }
  bool has_copy(TargetId target) { return !cluster.get_store(target).list_groups().empty(); }
  int get_read_error() { return get_error_code(open_reader().read(damaged_range)); }
  Status verify_damaged_range(uint64_t version = 1) {
    ScriptedFile reader = open_reader();
    return verify_range(reader, damaged_range, version);
  }

  const ByteRange damaged_range = get_range(kDamagedIndex, kInlineBytes);
};

TEST_F(LastIntactCopyTest, SurplusCopyRepairsBytesThatAreCorruptOnAllMembers) {
  cluster.stop_server(backup);
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  for (const TargetId target : list_holders(get_group())) corrupt_chunk(target);
  start_backup_as_draining();
  ASSERT_OK(verify_damaged_range());
  EXPECT_FALSE(has_copy(backup));
  EXPECT_THAT(get_group().retained_targets(), IsEmpty());
}

TEST_F(LastIntactCopyTest, SurplusCopyOfAnIntactGroupIsDeletedWithoutAResync) {
  cluster.stop_server(backup);
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  test_hooks::path_counts.clear();
  start_backup_as_draining();
  EXPECT_FALSE(has_copy(backup));
  EXPECT_EQ(test_hooks::path_counts["replication.copy_verified"], 1);
  EXPECT_EQ(test_hooks::path_counts["manager.copy_retained"], 0);
}

TEST_F(LastIntactCopyTest, SurplusCopyRestoresBytesThatNoScrubHasFoundMissing) {
  cluster.stop_server(backup);
  delete_chunk_from_other_members();
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  start_backup_as_draining();
  ASSERT_OK(verify_damaged_range());
  EXPECT_FALSE(has_copy(backup));
  ASSERT_OK(check_replicas(cluster));
}

TEST_F(LastIntactCopyTest, SurplusCopyWithAMissedWriteKeepsItsBytesUnreadable) {
  cluster.stop_server(backup);
  delete_chunk_from_other_members();
  ASSERT_OK(save_range(file, get_range(0, kInlineBytes), 2));
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  start_backup_as_draining();
  EXPECT_THAT(get_group().retained_targets(), ElementsAre(backup));
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
  EXPECT_EQ(get_read_error(), EIO);
  ASSERT_OK(save_range(file, damaged_range, 2));
  EXPECT_THAT(run_scrub(), IsEmpty());
  EXPECT_TRUE(cluster.run_until([this] { return !has_copy(backup); }, 30s));
}

TEST_F(LastIntactCopyTest, DrainEndsOnlyWhenItsUniqueBytesAreRestored) {
  delete_chunk_from_other_members();
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_surplus_ranges);
  });
  const auto is_drained = [this] {
    return is_drain_complete(assess_health(administrator.get_status()), {backup}).value_or(false);
  };
  drain_backup();
  cluster.run_for(30s);
  ASSERT_FALSE(is_holder(get_group(), backup));
  EXPECT_FALSE(is_drained());
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(30s);
  ASSERT_TRUE(is_drained());
  cluster.stop_server(backup);
  ASSERT_OK(verify_damaged_range());
}

TEST_F(LastIntactCopyTest, DrainOfACrashedServerDoesNotEndBeforeItsComparison) {
  delete_chunk_from_other_members();
  cluster.stop_server(backup);
  drain_backup();
  cluster.run_for(30s);
  ASSERT_FALSE(is_holder(get_group(), backup));
  const Health health = assess_health(administrator.get_status());
  EXPECT_KNOWN_FAILURE(!is_drain_complete(health, {backup}).value_or(false));
}

TEST_F(LastIntactCopyTest, CopyWithUniqueBytesIsRetainedUntilItsResyncEnds) {
  delete_chunk_from_other_members();
  test_hooks::path_counts.clear();
  drain_backup();
  ASSERT_TRUE(cluster.run_until([this] { return is_retained(get_group(), backup); }, 30s));
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_difference);
  });
  cluster.run_for(5s);
  cluster.get_fabric().release_messages(hold);
  cluster.run_for(30s);
  EXPECT_EQ(test_hooks::path_counts["manager.copy_retained"], 1);
  ASSERT_OK(verify_damaged_range());
}

TEST_F(LastIntactCopyTest, ComparisonContinuesAfterEachPageLimit) {
  // The surplus copy has more extents than a page, and more chunks.
  constexpr uint64_t kLastIndex = 140;
  for (uint64_t offset = 0; offset < 10'000; offset += 2) {
    ASSERT_OK(write_range(file, {kChunkBytes + 1000 + offset, kChunkBytes + 1001 + offset}));
  }
  for (uint64_t index = 8; index <= kLastIndex; ++index) {
    ASSERT_OK(write_range(file, get_range(index, kInlineBytes)));
  }
  ASSERT_OK(save_range(file, {kChunkBytes / 2, kChunkBytes / 2 + 20'000}));
  cluster.run_for(7s);
  cluster.stop_server(backup);
  // The primary has more extents than a reply in one range of it.
  for (uint64_t offset = 0; offset < 20'000; offset += 2) {
    ASSERT_OK(write_range(file, {kChunkBytes / 2 + offset, kChunkBytes / 2 + offset + 1}, 2));
  }
  ASSERT_OK(file.sync());
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  for (const TargetId target : list_holders(get_group())) {
    delete_chunks(target, {kLastIndex, kLastIndex + 1});
  }
  uint64_t partial_reply_count = 0;
  cluster.add_message_observer([&partial_reply_count](const MessageView& message) {
    for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
      if (item.absent_ranges().end_inode() != 0) ++partial_reply_count;
    }
  });
  test_hooks::path_counts.clear();
  start_backup_as_draining();
  EXPECT_GT(partial_reply_count, 0);
  EXPECT_EQ(test_hooks::path_counts["replication.surplus_bytes_absent"], 1);
  EXPECT_EQ(get_error_code(open_reader().read(get_range(kLastIndex, kInlineBytes))), EIO);
}

TEST_F(LastIntactCopyTest, MissedTruncateExplainsTheBytesOfASurplusCopy) {
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(damaged_range.begin + 10));
  ASSERT_OK(save_range(file, get_range(5, 10), 2));
  expect_redundant_copy();
}

TEST_F(LastIntactCopyTest, EvictedTruncateExplainsTheBytesOfASurplusCopy) {
  cluster.stop_server(backup);
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  for (uint64_t index = 1; index < 140; ++index) {
    ASSERT_OK(save_range(file, {index * 200, index * 200 + 10}));
    ASSERT_OK(file.truncate(index == 1 ? 10 : index * 200 + 5));
  }
  expect_redundant_copy();
}

TEST_F(LastIntactCopyTest, FailoverExplainsAnAbandonedWriteOfASurplusCopy) {
  backup = primary;
  const HoldId hold = cluster.get_fabric().hold_messages([this](const MessageView& message) {
    return message.source == get_server_name(backup) && message.header.peer_message().has_batch();
  });
  ASSERT_OK(write_range(file, get_range(9, kInlineBytes)));
  const auto sync = file.start_sync();
  cluster.run_for(100ms);
  cluster.stop_client(0);
  cluster.stop_server(backup, StopMode::kPowerLoss);
  cluster.run_for(5s);
  cluster.get_fabric().release_messages(hold);
  expect_redundant_copy();
}

TEST_F(LastIntactCopyTest, FindingOutlastsTheReplacementOfItsSource) {
  ASSERT_NO_FATAL_FAILURE(report_missing_chunk());
  cluster.stop_server(backup);
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  for (const TargetId target : list_holders(get_group())) cluster.start_server(target);
  cluster.run_for(10s);
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(get_read_error(), EIO);
  ASSERT_OK(save_range(file, damaged_range, 2));
  EXPECT_THAT(run_scrub(), IsEmpty());
}

TEST_F(LastIntactCopyTest, SurplusCopyWithMissingBytesStaysAndCanServeThem) {
  ASSERT_NO_FATAL_FAILURE(report_missing_chunk());
  cluster.stop_server(backup);
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  start_backup_as_draining();
  ASSERT_TRUE(has_copy(backup));
  EXPECT_THAT(get_group().retained_targets(), ElementsAre(backup));
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(get_read_error(), EIO);

  // The procedure of docs/troubleshooting.md.
  primary = get_group().primary();
  const std::array stopped_servers{primary == other_backup ? get_group().targets(2) : other_backup,
                                   primary};
  for (const TargetId target : stopped_servers) {
    cluster.stop_server(target);
    cluster.run_for(10s);
  }
  ASSERT_OK(verify_damaged_range());
  ASSERT_OK(save_range(file, damaged_range, 2));
  for (const TargetId target : stopped_servers) cluster.start_server(target);
  cluster.run_for(10s);
  EXPECT_THAT(run_scrub(), IsEmpty());
  EXPECT_TRUE(cluster.run_until([this] { return !has_copy(backup); }, 30s));
  ASSERT_OK(verify_damaged_range(2));
}

TEST_F(LastIntactCopyTest, FindingOutlastsTheCorruptionOfItsSource) {
  ASSERT_NO_FATAL_FAILURE(report_missing_chunk());
  corrupt_chunk(backup);
  cluster.run_for(10s);
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(get_read_error(), EIO);
}

TEST_F(LastIntactCopyTest, RepairOfACorruptChunkKeepsTheBytesThatItsSourceLacks) {
  const ByteRange last_range{damaged_range.end + 10, damaged_range.end + 20};
  const ChunkId chunk{0, inode, kDamagedIndex};
  const WrittenRange first =
      cluster.get_store(primary).list_written_ranges(chunk, kWholeFile, 1)[0];
  ASSERT_OK(save_range(file, last_range));
  migrate_from_format3();
  const std::string bytes = make_bytes(damaged_range);
  for (const TargetId target : {primary, other_backup}) {
    change_store(target,
                 {.kind = Mutation::Kind::kReplaceChunk,
                  .version = cluster.get_store(target).get_chunk_version(chunk),
                  .chunk_index = kDamagedIndex,
                  .extents = copy_to_extents(damaged_range.begin, std::as_bytes(std::span(bytes))),
                  .writers = {first.writer},
                  .versions = {first.version}});
  }
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  test_hooks::path_counts.clear();
  corrupt_chunk(backup);
  cluster.run_for(10s);
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_GT(test_hooks::path_counts["replication.chunk_repaired"], 0);
  EXPECT_EQ(cluster.get_store(backup).list_written_ranges(chunk, last_range, 1).size(), 1);
  EXPECT_EQ(get_error_code(open_reader().read(last_range)), EIO);
}

TEST_F(LastIntactCopyTest, ResyncLeavesNoHoleForCorruptBytesThatThePrimaryLacks) {
  cluster.stop_server(backup);
  corrupt_chunk(backup);
  for (const TargetId target : {primary, other_backup}) {
    delete_chunks(target, {kDamagedIndex, kDamagedIndex + 1});
  }
  ASSERT_OK(save_range(file, get_range(0, kInlineBytes)));
  cluster.run_for(1s);
  cluster.start_server(backup);
  cluster.run_for(10s);
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(get_read_error(), EIO);
}

TEST_F(LastIntactCopyTest, CorruptBytesDoNotStopTheRebuildOfAnEmptyDisk) {
  const ByteRange intact_range{damaged_range.end + 10, damaged_range.end + 20};
  ASSERT_OK(save_range(file, intact_range));
  cluster.run_for(7s);
  cluster.stop_server(backup);
  cluster.get_disk(backup).restore_image({});
  for (const TargetId target : {primary, other_backup}) corrupt_chunk(target);
  cluster.start_server(backup);
  ASSERT_TRUE(cluster.wait_for_full_replication(50s));
  for (const TargetId target : {primary, other_backup}) {
    cluster.stop_server(target);
    cluster.get_disk(target).restore_image({});
    cluster.start_server(target);
    ASSERT_TRUE(cluster.wait_for_full_replication(50s));
    EXPECT_EQ(get_read_error(), EIO);
  }
  ScriptedFile reader = open_reader();
  ASSERT_OK(verify_range(reader, intact_range));
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  ASSERT_OK(save_range(file, damaged_range, 2));
  EXPECT_THAT(run_scrub(), IsEmpty());
  ASSERT_OK(verify_damaged_range(2));
}

TEST_F(LastIntactCopyTest, ReturnedDiskReplacesThePlaceholdersOfARebuild) {
  cluster.stop_server(backup);
  for (const TargetId target : {primary, other_backup}) corrupt_chunk(target);
  ASSERT_NO_FATAL_FAILURE(wait_for_replacement_of_backup());
  EXPECT_EQ(get_read_error(), EIO);
  start_backup_as_draining();
  EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
  EXPECT_FALSE(has_copy(backup));
  ASSERT_OK(verify_damaged_range());
  ASSERT_TRUE(cluster.wait_for_full_replication());
  ASSERT_OK(check_replicas(cluster));
}

TEST_F(LastIntactCopyTest, PlaceholderProvesThatTheBytesOfAReturnedDiskAreCurrent) {
  ASSERT_NO_FATAL_FAILURE(
      resync_backup_from_placeholders({damaged_range.end + 10, damaged_range.end + 20}, 1));
  EXPECT_THAT(run_scrub(), IsEmpty());
  ASSERT_OK(verify_damaged_range());
  ASSERT_TRUE(cluster.wait_for_full_replication());
  ASSERT_OK(check_replicas(cluster));
}

TEST_F(LastIntactCopyTest, PlaceholderOfAMissedOverwriteProvesNothing) {
  ASSERT_NO_FATAL_FAILURE(resync_backup_from_placeholders(damaged_range, 2));
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(get_read_error(), EIO);
}

TEST_F(LastIntactCopyTest, MissingStripeOutlastsAScrubThatCannotSearchItsSet) {
  ASSERT_OK(save_range(file, get_range(kDamagedIndex, kStripedBytes)));
  cluster.run_for(7s);
  const StripeReference reference = cluster.get_store(primary)
                                        .list_references({0, inode, kDamagedIndex}, kWholeFile)
                                        .extents.at(0)
                                        .reference;
  TargetId other_target = 0;
  for (TargetId target = 0; target < cluster.get_server_count(); ++target) {
    if (!is_holder(get_group(), target)) other_target = target;
    change_store(target, {.kind = Mutation::Kind::kReplaceChunk,
                          .group = kFirstFragmentGroup + reference.set,
                          .chunk_index = reference.stripe});
  }
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  cluster.stop_server(other_target);
  cluster.run_for(5s);
  test_hooks::path_counts.clear();
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_GT(test_hooks::path_counts["scrub.group_complete"], 0);
  ASSERT_OK(save_range(file, get_range(kDamagedIndex, kStripedBytes), 2));
  EXPECT_THAT(run_scrub(), IsEmpty());
}

}  // namespace
}  // namespace seamfs::simulation
