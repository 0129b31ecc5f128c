#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scenarios/scenario.h"
#include "server/replication/commit/log_entry.h"
#include "server/replication/resync/truncate_history.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/replica_checker.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One file in one group. Small writes are inline, and those of 4 KiB are stripes.
class ReplicaIntegrityTest : public testing::TestWithParam<bool> {
 protected:
  static constexpr uint64_t kInlineBytes = 100;
  static constexpr uint64_t kStripedBytes = 4 * kKiB;

  explicit ReplicaIntegrityTest(const ClusterOptions& options = make_options())
      : cluster(options) {}

  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = 4, .client_count = 1};
    options.manager.group_count = 1;
    options.manager.stripes.min_stripe_bytes = options.manager.stripes.min_fragment_bytes = kKiB;
    options.disk.index_miss_percent = 1;
    options.disk.store.scrub_interval = 10'000h;
    return options;
  }

  static ByteRange get_range(uint64_t chunk_index, uint64_t size) {
    return {chunk_index * kChunkBytes, chunk_index * kChunkBytes + size};
  }

  void save_chunks(uint64_t chunk_count, uint64_t size) {
    for (uint64_t index = 0; index < chunk_count; ++index) {
      ASSERT_OK(save_range(file, get_range(index, size)));
    }
    primary = file.get_group(0).primary();
    backup = file.get_group(0).targets(2);
    inode = cluster.get_store(primary).list_files(0, 0, 1).at(0).inode;
    test_hooks::path_counts.clear();
  }

  // Bypasses replication.
  void change_store(TargetId target, Mutation mutation) {
    mutation.sets_group_version = false;
    mutation.inode = inode;
    cluster.get_target(target).node.get_runtime().run_exclusive(
        [&] { cluster.get_store(target).append(mutation, [] {}); });
  }

  // Rewrites the primary's listing pages as they leave it.
  void omit_from_listings(uint64_t chunk_index, int page_count) {
    remaining_omission_count = page_count;
    cluster.add_message_observer([this, chunk_index](const MessageView& message) {
      for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
        if (!item.has_page() || remaining_omission_count == 0) continue;
        --remaining_omission_count;
        // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
        auto& page = const_cast<wire::ListingPage&>(item.page());
        page.mutable_items()->DeleteSubrange(static_cast<int>(chunk_index) + 1, 1);
      }
    });
  }

  void start_resync(bool is_disk_empty) {
    cluster.stop_server(backup);
    ASSERT_OK(save_range(file, get_range(0, kInlineBytes)));
    if (is_disk_empty) cluster.get_disk(backup).restore_image({});
    cluster.start_server(backup);
  }

  std::vector<InodeId> list_inconsistent_inodes() {
    const wire::ClusterStatus status = administrator.get_status();
    return {status.inconsistent_inodes().begin(), status.inconsistent_inodes().end()};
  }

  void start_scrub() {
    wire::ManagerRequest request;
    request.mutable_start_scrub();
    cluster.send_admin_request(request);
  }

  std::vector<InodeId> run_scrub() {
    start_scrub();
    cluster.run_for(10s);
    return list_inconsistent_inodes();
  }

  void restart_servers() {
    for (size_t server = 0; server < cluster.get_server_count(); ++server)
      cluster.start_server(server);
    cluster.run_for(15s);
  }

  SimulatedCluster cluster;
  ClusterOperator administrator{cluster};
  const Status connection_status = cluster.connect_clients();
  ScriptedFile file{cluster, 0, "survey"};
  TargetId primary = 0;
  TargetId backup = 0;
  InodeId inode = 0;
  int remaining_omission_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Rule, ReplicaIntegrityTest, testing::Bool());

TEST_P(ReplicaIntegrityTest, BackupKeepsAChunkThatTheListingLacks) {
  const DisabledRule rule(GetParam() ? "" : "D2");
  save_chunks(8, kInlineBytes);
  omit_from_listings(3, 1);
  start_resync(/*is_disk_empty=*/false);
  const bool is_deleted = cluster.run_until(
      [&] {
        return cluster.is_target_ready(backup) &&
               cluster.get_store(backup).get_chunk_version({0, inode, 3}) == Version{};
      },
      10s);
  EXPECT_EQ(remaining_omission_count, 0);
  EXPECT_EQ(is_deleted, !GetParam());
}

TEST_P(ReplicaIntegrityTest, EmptyDiskGetsAChunkThatTheListingLacks) {
  const DisabledRule rule(GetParam() ? "" : "D3");
  save_chunks(8, kInlineBytes);
  omit_from_listings(3, 1);
  start_resync(/*is_disk_empty=*/true);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_EQ(check_replicas(cluster).has_value(), GetParam());
}

TEST_F(ReplicaIntegrityTest, IncompleteCopyStaysOutOfSyncAndIsReported) {
  save_chunks(8, kInlineBytes);
  bool has_unlisted_chunk = true;
  cluster.add_message_observer([&has_unlisted_chunk](const MessageView& message) {
    for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
      if (!item.has_totals() || !has_unlisted_chunk) continue;
      auto& totals = *const_cast<wire::FileTotalsPage&>(item.totals()).mutable_files(0);
      totals.set_stored_bytes(totals.stored_bytes() + kInlineBytes);
    }
  });
  start_resync(/*is_disk_empty=*/true);
  EXPECT_FALSE(cluster.wait_for_full_replication(30s));
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
  has_unlisted_chunk = false;
  EXPECT_TRUE(cluster.wait_for_full_replication());
  EXPECT_THAT(run_scrub(), IsEmpty());
}

TEST_F(ReplicaIntegrityTest, WrongByteCountEndsInLookupOfEveryChunk) {
  constexpr uint64_t kChunkCount = 10'000;
  save_chunks(8, kInlineBytes);
  ASSERT_OK(save_range(file, get_range(kChunkCount - 1, kInlineBytes)));
  const auto copied_indexes = std::make_shared<std::set<uint64_t>>();
  cluster.add_message_observer([copied_indexes](const MessageView& message) {
    for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
      if (item.has_copy()) copied_indexes->insert(item.copy().chunk().index());
      if (!item.has_totals() || !item.totals().files(0).has_stored_bytes()) continue;
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
      const_cast<wire::FileTotalsPage&>(item.totals()).mutable_files(0)->set_stored_bytes(1);
    }
  });
  start_resync(/*is_disk_empty=*/true);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_EQ(copied_indexes->size(), kChunkCount);
  ASSERT_OK(check_replicas(cluster));
  cluster.run_for(2s);
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
  EXPECT_THAT(run_scrub(), IsEmpty());
}

TEST_F(ReplicaIntegrityTest, ResyncCopiesSmallInlineChunksTogether) {
  constexpr uint64_t kChunkCount = 1000;
  constexpr Duration kRoundTrip = 40ms;
  save_chunks(kChunkCount, kInlineBytes);
  start_resync(/*is_disk_empty=*/true);
  NetworkOptions& network = cluster.get_fabric().get_options();
  network.min_latency = network.max_latency = kRoundTrip / 2;
  const auto wait_for_copy_count = [this](uint64_t count) {
    return cluster.run_until(
        [count] { return test_hooks::path_counts["replication.resync_copy"] >= count; });
  };
  ASSERT_TRUE(wait_for_copy_count(1));
  const Duration start_time = cluster.get_time();
  ASSERT_TRUE(wait_for_copy_count(kChunkCount));
  EXPECT_LT((cluster.get_time() - start_time) / kRoundTrip, 25);
}

// The procedure of docs/troubleshooting.md.
TEST_F(ReplicaIntegrityTest, StoppingTheServerThatLacksAChunkRestoresIt) {
  save_chunks(8, kInlineBytes);
  for (const TargetId target : {backup, primary}) {
    change_store(target, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
    EXPECT_THAT(run_scrub(), ElementsAre(inode));
    cluster.stop_server(target);
    cluster.run_for(10s);
    ASSERT_OK(cluster.connect_client(1));
    ScriptedFile reader(cluster, 1, "survey");
    ASSERT_OK(verify_range(reader, get_range(3, kInlineBytes)));
    wire::ManagerRequest request;
    request.mutable_remove_server()->set_server(target);
    cluster.send_admin_request(request);
    ASSERT_TRUE(cluster.run_until(
        [this] { return cluster.get_map().is_fully_replicated(cluster.get_map().groups.at(0)); }));
    cluster.start_server(target);
    cluster.run_for(10s);
    ASSERT_TRUE(cluster.wait_for_full_replication());
    EXPECT_THAT(run_scrub(), IsEmpty());
    ASSERT_OK(check_replicas(cluster));
  }
}

TEST_F(ReplicaIntegrityTest, BackupAppliesAMissedTruncateOfAFileWhoseReplicasDiffer) {
  save_chunks(8, kInlineBytes);
  change_store(primary, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(0));
  ASSERT_OK(save_range(file, get_range(7, kInlineBytes)));
  cluster.start_server(backup);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  ASSERT_OK(check_replicas(cluster));
}

TEST_P(ReplicaIntegrityTest, BackupKeepsAChunkThatNoTruncateCanHaveRemoved) {
  const DisabledRule rule(GetParam() ? "" : "D2.unchanged");
  save_chunks(8, kInlineBytes);
  cluster.run_for(2s);
  change_store(primary, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
  ScriptedFile other_file(cluster, 0, "other");
  cluster.stop_server(backup);
  ASSERT_OK(save_range(other_file, get_range(0, kInlineBytes)));
  cluster.start_server(backup);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_EQ(cluster.get_store(backup).get_chunk_version({0, inode, 3}) != Version{}, GetParam());
}

// The file has eight chunks, of which the primary loses some.
class LostChunkTest : public ReplicaIntegrityTest {
 protected:
  void SetUp() override {
    save_chunks(8, kInlineBytes);
    cluster.run_for(2s);
  }

  void delete_from_primary(ByteRange indexes) {
    for (uint64_t index = indexes.begin; index < indexes.end; ++index) {
      change_store(primary, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = index});
    }
  }

  // Removes the fields that a primary of version 0.2.0 does not send.
  void omit_truncate_history() {
    cluster.add_message_observer([](const MessageView& message) {
      for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
        // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
        auto& request = const_cast<wire::GroupMessage&>(item);
        if (item.has_copy()) request.mutable_copy()->clear_truncate_bound();
        if (item.has_start_stream()) request.mutable_start_stream()->clear_truncate_history();
      }
    });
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

  // Gives the backup a write that no other member has.
  void add_uncommitted_write(uint64_t chunk_index) {
    Version version = cluster.get_store(backup).get_group_version(0);
    ++version.sequence;
    const auto source = std::make_shared<ChunkData>();
    cluster.get_target(backup).node.get_runtime().run_exclusive([&] {
      cluster.get_store(backup).read({0, inode, 0}, {0, 10},
                                     [source](Result<ChunkData> data) { *source = data.value(); });
    });
    ASSERT_TRUE(cluster.run_until([&] { return !source->extents.empty(); }));
    source->extents.front().offset = get_range(chunk_index, 2 * kStripedBytes).end;
    change_store(backup, {.version = version,
                          .chunk_index = chunk_index,
                          .extents = source->extents,
                          .writers = source->writers});
    cluster.run_for(1s);
  }

  uint64_t count_backup_bytes() {
    return cluster.get_store(backup).get_file_state(0, inode).stored_bytes;
  }
};

TEST_F(LostChunkTest, BackupKeepsALostChunkOfAFileThatWasWrittenMeanwhile) {
  delete_from_primary({3, 4});
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    write_without_backup(get_range(0, kInlineBytes));
    EXPECT_NE(cluster.get_store(backup).get_chunk_version({0, inode, 3}), Version{});
    EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
  }
}

TEST_F(LostChunkTest, BackupMergesAWriteToTheLostChunk) {
  delete_from_primary({3, 4});
  const ByteRange range = get_range(3, kInlineBytes + 10);
  write_without_backup({range.end - 20, range.end});
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes + 10);
  write_without_backup(get_range(0, kInlineBytes));
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes + 10);
}

TEST_F(LostChunkTest, BackupDeletesOnlyTheChunksAboveAMissedTruncate) {
  delete_from_primary({0, 8});
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(5 * kChunkBytes));
  ASSERT_OK(file.truncate(20 * kChunkBytes));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 5 * kInlineBytes);
}

TEST_F(LostChunkTest, BackupKeepsALostChunkAfterAnInterruptedResync) {
  delete_from_primary({3, 4});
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

TEST_F(LostChunkTest, SizeFloorExcludesATruncateWithoutAHistory) {
  omit_truncate_history();
  delete_from_primary({3, 8});
  write_without_backup(get_range(8, kInlineBytes));
  EXPECT_EQ(count_backup_bytes(), 9 * kInlineBytes);
}

TEST_F(LostChunkTest, LaterChunkExcludesATruncateWithoutAHistory) {
  omit_truncate_history();
  delete_from_primary({3, 4});
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(6 * kChunkBytes));
  ASSERT_OK(file.truncate(20 * kChunkBytes));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 6 * kInlineBytes);
}

TEST_F(LostChunkTest, BackupAppliesATruncateThatHasLeftTheHistory) {
  ScriptedFile other_file(cluster, 0, "other");
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(2 * kChunkBytes + 10));
  for (int size = 1; size <= replication::kMaxTruncateHistorySize; ++size) {
    ASSERT_OK(other_file.truncate(size));
  }
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 2 * kInlineBytes + 10);
  ASSERT_OK(check_replicas(cluster));
}

// A known issue, which is expected to fail. See
// journal/bugs/replication/resync-spreads-a-lost-chunk.md.
TEST_F(LostChunkTest, BackupKeepsAWhollyLostFileWithoutAHistory) {
  omit_truncate_history();
  delete_from_primary({0, 8});
  write_without_backup(get_range(8, kInlineBytes));
  const bool has_chunks = count_backup_bytes() == 9 * kInlineBytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_chunks), "has_chunks");
}

TEST_F(LostChunkTest, BackupKeepsLostBytesBelowATruncateInTheirChunk) {
  delete_from_primary({7, 8});
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(get_range(7, 2 * kInlineBytes).end));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes);
}

TEST_F(LostChunkTest, BackupCropsALostReferenceAtTheSmallestMissedTruncate) {
  ASSERT_OK(save_range(file, get_range(7, kStripedBytes)));
  cluster.run_for(2s);
  delete_from_primary({7, 8});
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(get_range(7, 30).end));
  ASSERT_OK(file.truncate(get_range(7, 60).end));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + 30);
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
  write_without_backup(get_range(7, 10));
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + 30);
}

TEST_F(LostChunkTest, BackupKeepsLostBytesBesideAWriteWhoseCommitItMissed) {
  delete_from_primary({3, 4});
  const uint64_t offset = get_range(3, 2 * kInlineBytes).end;
  ASSERT_OK(save_range(file, {offset, offset + kInlineBytes}));
  write_without_backup({offset, offset + kInlineBytes});
  EXPECT_EQ(count_backup_bytes(), 9 * kInlineBytes);
}

TEST_F(LostChunkTest, BackupKeepsALostReferenceBesideAWriteWhoseCommitItMissed) {
  ASSERT_OK(save_range(file, get_range(3, kStripedBytes)));
  cluster.run_for(2s);
  delete_from_primary({3, 4});
  const uint64_t offset = get_range(3, kStripedBytes).end;
  ASSERT_OK(save_range(file, {offset, offset + kInlineBytes}));
  write_without_backup({offset, offset + kInlineBytes});
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes + kStripedBytes);
}

TEST_F(LostChunkTest, BackupDropsOnlyTheUncommittedWriteOfALostChunk) {
  delete_from_primary({3, 4});
  add_uncommitted_write(3);
  write_without_backup(get_range(0, kInlineBytes));
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes);
}

// The backup cannot tell this reference from the lost one of the next test.
TEST_F(LostChunkTest, BackupDropsAnUncommittedReference) {
  ASSERT_OK(save_range(file, get_range(3, kStripedBytes)));
  cluster.run_for(2s);
  ChunkData source = cluster.get_store(backup).list_references({0, inode, 3}, kWholeFile);
  for (Extent& extent : source.extents) extent.offset += 6 * kChunkBytes;
  Version version = cluster.get_store(backup).get_group_version(0);
  ++version.sequence;
  change_store(
      backup,
      {.version = version, .chunk_index = 9, .extents = source.extents, .writers = source.writers});
  cluster.run_for(1s);
  write_without_backup(get_range(0, kInlineBytes));
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + kStripedBytes);
  EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
}

// Expected to fail: journal/bugs/replication/resync-drops-bytes-of-a-changed-chunk.md.
TEST_F(LostChunkTest, BackupKeepsALostReferenceBesideAnUncommittedWrite) {
  ASSERT_OK(save_range(file, get_range(3, kStripedBytes)));
  cluster.run_for(2s);
  delete_from_primary({3, 4});
  add_uncommitted_write(3);
  write_without_backup(get_range(0, kInlineBytes));
  const bool has_bytes = count_backup_bytes() == 7 * kInlineBytes + kStripedBytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_bytes), "has_bytes");
}

// Changes the file while the backup's resync waits for a message of the primary.
class LostChunkResyncTest : public LostChunkTest {
 protected:
  void SetUp() override {
    LostChunkTest::SetUp();
    ASSERT_OK(save_range(file, get_range(7, kStripedBytes)));
    cluster.run_for(2s);
    delete_from_primary({7, 8});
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

TEST_P(LostChunkResyncTest, BackupAppliesWritesToTheLostChunk) {
  pause_resync(GetParam());
  const uint64_t offset = get_range(7, kStripedBytes).end;
  ASSERT_OK(save_range(file, {offset, offset + 10}));
  ASSERT_OK(save_range(file, {offset + 10, offset + 20}));
  finish_resync();
  EXPECT_EQ(count_backup_bytes(), 7 * kInlineBytes + kStripedBytes + 20);
}

// The backup misses a second truncate to the same size. Its uncommitted write is then resent to a
// primary with a slow wall clock, so that both copies end with the modification time of that write.
class RepeatedTruncateTest : public LostChunkTest {
 protected:
  void set_modification_time(TargetId target, int64_t time_ns) {
    const FileState state = cluster.get_store(target).get_file_state(0, inode);
    change_store(target, {.kind = Mutation::Kind::kSetFileState,
                          .size_floor = state.size_floor,
                          .modification_time_ns = time_ns,
                          .stored_layout = state.stored_layout});
  }

  void check_missed_truncate(uint64_t chunk_count, uint64_t uncommitted_chunk_index) {
    ASSERT_OK(file.truncate(kInlineBytes));
    save_chunks(chunk_count, kInlineBytes);
    cluster.run_for(2s);
    const int64_t write_time_ns =
        cluster.get_server_node(backup).get_runtime().get_wall_time_ns() + Duration(20s).count();
    set_modification_time(backup, write_time_ns);
    add_uncommitted_write(uncommitted_chunk_index);
    Version version = cluster.get_store(backup).get_group_version(0);
    ++version.sequence;
    cluster.get_target(backup).node.get_runtime().run_exclusive([&] {
      Store& store = cluster.get_store(backup);
      store.append({.kind = Mutation::Kind::kSetGroupMetadata,
                    .version = version,
                    .group_metadata = store.get_group_metadata(0)},
                   [] {});
    });
    cluster.run_for(1s);
    cluster.stop_server(backup);
    ASSERT_OK(file.truncate(kInlineBytes));
    ASSERT_OK(save_range(file, get_range(uncommitted_chunk_index, kInlineBytes)));
    for (const TargetId target : {primary, file.get_group(0).targets(1)}) {
      set_modification_time(target, write_time_ns);
    }
    restart_backup();
    EXPECT_EQ(count_backup_bytes(), 2 * kInlineBytes);
    EXPECT_THAT(list_inconsistent_inodes(), IsEmpty());
  }
};

TEST_F(RepeatedTruncateTest, BackupAppliesItDespiteEqualModificationTimes) {
  check_missed_truncate(8, 1);
}

TEST_F(RepeatedTruncateTest, BackupAppliesItWithoutAHistory) {
  omit_truncate_history();
  check_missed_truncate(8, 7);
}

TEST_F(RepeatedTruncateTest, BackupAppliesItIfTheUncommittedWriteIsInALaterPage) {
  check_missed_truncate(1100, 1099);
}

TEST_F(LostChunkTest, EqualModificationTimeExcludesATruncateWithoutAHistory) {
  omit_truncate_history();
  delete_from_primary({0, 8});
  ScriptedFile other_file(cluster, 0, "other");
  ASSERT_OK(save_range(other_file, get_range(0, kInlineBytes)));
  cluster.stop_server(backup);  // It misses the announcement of that commit.
  ASSERT_OK(save_range(other_file, get_range(0, kInlineBytes)));
  restart_backup();
  EXPECT_EQ(count_backup_bytes(), 8 * kInlineBytes);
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
  delete_from_primary({3, 4});
  change_store(file.get_group(0).targets(1),
               {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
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
  delete_from_primary({3, 4});
  change_store(file.get_group(0).targets(1),
               {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  cluster.stop_server(backup);
  cluster.run_for(5s);
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  restart_backup();
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
}

TEST_F(LostChunkTest, EveryMemberStoresTheFindingOfAResync) {
  delete_from_primary({3, 4});
  write_without_backup(get_range(0, kInlineBytes));
  for (const TargetId target : cluster.get_map().groups.at(0).targets()) {
    wire::ReplicaMetadata metadata;
    ASSERT_TRUE(metadata.ParseFromString(cluster.get_store(target).get_group_metadata(0)));
    EXPECT_EQ(metadata.scrub().findings_size(), 1) << "target=" << target;
  }
}

// Only the backups have the reference to the stripe of chunk 3.
class LostReferenceTest : public ReplicaIntegrityTest {
 protected:
  static constexpr size_t kStripeCount = 8;

  explicit LostReferenceTest(const ClusterOptions& options = make_options())
      : ReplicaIntegrityTest(options) {}

  void SetUp() override {
    close_hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
      return std::ranges::any_of(message.header.fragment_requests().requests(),
                                 &wire::FragmentRequest::has_close);
    });
    save_chunks(kStripeCount, kStripedBytes);
    change_store(primary, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
  }

  // Returns the number of stripes that remain.
  size_t run_collection() {
    cluster.get_fabric().release_messages(close_hold);
    cluster.run_for(300s);
    return read_stored_stripes(cluster).size();
  }

  HoldId close_hold{};
};

TEST_F(LostReferenceTest, CollectionKeepsTheStripesOfAnInconsistentFile) {
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(run_collection(), kStripeCount);
  cluster.stop_server(primary);
  ASSERT_OK(cluster.connect_client(1));
  ScriptedFile reader(cluster, 1, "survey");
  ASSERT_OK(verify_range(reader, get_range(3, kStripedBytes)));
}

TEST_F(LostReferenceTest, CollectionResumesWhenTheReplicasAreEqual) {
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  ASSERT_EQ(run_collection(), kStripeCount);
  ASSERT_OK(save_range(file, get_range(3, kStripedBytes), 2));
  ASSERT_THAT(run_scrub(), IsEmpty());
  cluster.run_for(300s);
  EXPECT_EQ(read_stored_stripes(cluster).size(), kStripeCount);
}

TEST_F(LostReferenceTest, CollectionKeepsAStripeOfTheBackupsBeforeAScrub) {
  EXPECT_EQ(run_collection(), kStripeCount);
}

TEST_F(ReplicaIntegrityTest, AbsentBackupDelaysNoCollectionInAFileWithSpans) {
  save_chunks(1, kStripedBytes);
  const stripe::StripeAddress address = read_stored_stripes(cluster).begin()->first;
  cluster.stop_server(backup);
  ASSERT_OK(save_range(file, get_range(0, kStripedBytes), 2));
  EXPECT_TRUE(cluster.run_until([&] { return !read_stored_stripes(cluster).contains(address); }));
  EXPECT_FALSE(cluster.get_map().targets.at(backup).is_out());
}

// The file has no spans, like all that version 0.2.0 has stored.
class Format2LostReferenceTest : public LostReferenceTest {
 protected:
  Format2LostReferenceTest() : LostReferenceTest(make_options_without_spans()) {}

  static ClusterOptions make_options_without_spans() {
    ClusterOptions options = make_options();
    options.manager.stripes.span_bytes = kChunkBytes;
    return options;
  }
};

TEST_F(Format2LostReferenceTest, AbsentBackupDelaysNoCollectionInAFileWithoutSpans) {
  cluster.stop_server(backup);
  ASSERT_OK(file.truncate(0));
  cluster.get_fabric().release_messages(close_hold);
  cluster.run_for(make_options().manager.replacement_timeout * 3 / 4);
  const size_t stripe_count = read_stored_stripes(cluster).size();
  EXPECT_EQ(run_collection(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(stripe_count, 0), "stripe_count");
}

TEST_F(Format2LostReferenceTest, CollectionWaitsForTheOnlyBackupWithAReference) {
  const auto targets = cluster.get_map().groups.at(0).targets();
  for (const TargetId target : targets) {
    if (target != backup)
      change_store(target, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
  }
  cluster.run_for(2s);
  wire::ManagerRequest request;
  request.mutable_set_maintenance()->add_servers(backup);
  request.mutable_set_maintenance()->set_duration_s(3600);
  cluster.send_admin_request(request);
  cluster.stop_server(backup);
  ASSERT_EQ(run_collection(), kStripeCount);
  cluster.start_server(backup);
  cluster.run_for(60s);
  for (const auto& [address, fragments] : read_stored_stripes(cluster)) {
    EXPECT_GT(fragments.size(), fragments.front().shape.data_count);
  }
  EXPECT_EQ(read_stored_stripes(cluster).size(), kStripeCount);
}

TEST(LostChunkTruncateTest, TruncateReachesBackupsOfAPrimaryThatLostTheEndOfTheFile) {
  ClusterOptions options{.server_count = 4, .client_count = 1};
  options.manager.group_count = 2;
  SimulatedCluster cluster(options);
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  uint64_t offset = 0;
  while (file.get_group(offset).id() == file.get_group(0).id()) {
    offset += kChunkBytes;
    ASSERT_LT(offset, 64 * kGiB);
  }
  ASSERT_OK(save_range(file, {offset, offset + 100}));
  const wire::Group group = file.get_group(offset);
  const ChunkId chunk{group.id(), decode_layout(file.get_inode().layout()).inode,
                      get_chunk_index(offset)};
  cluster.get_target(group.primary()).node.get_runtime().run_exclusive([&] {
    cluster.get_store(group.primary())
        .append(replication::make_chunk_replacement(chunk, {}, {}), [] {});
  });
  ASSERT_OK(file.truncate(0));
  for (const TargetId target : group.targets()) {
    EXPECT_EQ(cluster.get_store(target).get_chunk_version(chunk), Version{});
  }
}

TEST_F(ReplicaIntegrityTest, ResyncCopiesReferencesInLargePages) {
  constexpr uint64_t kChunkCount = 1500;
  save_chunks(kChunkCount, kStripedBytes);
  const auto message_count = std::make_shared<size_t>();
  cluster.add_message_observer([message_count](const MessageView& message) {
    *message_count += std::ranges::any_of(message.header.peer_message().batch().messages(),
                                          &wire::GroupMessage::has_copy)
                          ? 1
                          : 0;
  });
  start_resync(/*is_disk_empty=*/true);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  ASSERT_OK(check_replicas(cluster));
  EXPECT_EQ(test_hooks::path_counts["replication.resync_reference_copy"], kChunkCount - 1);
  EXPECT_LT(*message_count, kChunkCount / 50);
}

TEST_F(ReplicaIntegrityTest, ScrubReportsAMissingChunkAcrossRestartsUntilItIsRewritten) {
  save_chunks(300, kInlineBytes);
  EXPECT_THAT(run_scrub(), IsEmpty());
  for (const TargetId target : {backup, primary}) {
    change_store(target, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 200});
    EXPECT_THAT(run_scrub(), ElementsAre(inode));
    ASSERT_OK(save_range(file, get_range(200, kInlineBytes)));
    restart_servers();
    EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
    EXPECT_THAT(administrator.get_status().problems(),
                testing::Contains(testing::HasSubstr("differ")));
    EXPECT_THAT(run_scrub(), IsEmpty());
  }
}

TEST_F(ReplicaIntegrityTest, ScrubReportsAChunkWithTheRightVersionAndMissingBytes) {
  save_chunks(8, kInlineBytes);
  change_store(backup, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
  ASSERT_OK(save_range(file, get_range(3, kInlineBytes / 2)));
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
  cluster.stop_server(primary);
  cluster.run_for(5s);
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
}

TEST_F(ReplicaIntegrityTest, ScrubReportsAReferenceWhoseStripeHasNoFragment) {
  save_chunks(8, kStripedBytes);
  EXPECT_THAT(run_scrub(), IsEmpty());
  const StripeReference reference =
      cluster.get_store(primary).list_references({0, inode, 3}, kWholeFile).extents.at(0).reference;
  for (TargetId target = 0; target < cluster.get_server_count(); ++target) {
    change_store(target, {.kind = Mutation::Kind::kReplaceChunk,
                          .group = kFirstFragmentGroup + reference.set,
                          .chunk_index = reference.stripe});
  }
  EXPECT_THAT(run_scrub(), ElementsAre(inode));
}

TEST_F(ReplicaIntegrityTest, NextPrimaryContinuesTheScrub) {
  save_chunks(600, kInlineBytes);
  change_store(backup, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 590});
  const HoldId hold = cluster.get_fabric().hold_messages([this](const MessageView& message) {
    return message.source == get_server_name(primary) &&
           std::ranges::any_of(message.header.peer_message().batch().messages(),
                               [](const auto& item) {
                                 return item.digest_request().state().cursor().position() > 300;
                               });
  });
  start_scrub();
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_fabric().get_held_count(hold) > 0; }));
  cluster.stop_server(primary);
  cluster.run_for(10s);
  EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
}

}  // namespace
}  // namespace seamfs::simulation
