#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scenarios/replica_integrity_fixture.h"
#include "server/replication/commit/log_entry.h"
#include "simulation/cluster/cluster_operator.h"
#include "simulation/runner/replica_checker.h"

namespace seamfs::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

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

TEST_F(ReplicaIntegrityTest, ResyncAndDeletionHandleASparseFileOf180Terabytes) {
  constexpr uint64_t kLastIndex = get_chunk_index(180'000'000'000'000);
  save_chunks(8, kStripedBytes);
  for (uint64_t part = 1; part <= 8; ++part) {
    ASSERT_OK(save_range(file, get_range(kLastIndex / 8 * part, kStripedBytes)));
  }
  cluster.run_for(3s);
  // The listing lacks chunk 3, so that only the lookups find it.
  omit_from_listings(3, 100);
  cluster.add_message_observer([](const MessageView& message) {
    for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
      if (!item.has_totals() || !item.totals().files(0).has_stored_bytes()) continue;
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
      const_cast<wire::FileTotalsPage&>(item.totals()).mutable_files(0)->set_stored_bytes(1);
    }
  });
  start_resync(/*is_disk_empty=*/true);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  ASSERT_OK(check_replicas(cluster));
  EXPECT_EQ(cluster.get_store(backup).list_chunks({0, inode, 0}, 100).size(), 16);

  for (TargetId target = 0; target < cluster.get_server_count(); ++target) {
    cluster.get_target(target).node.get_runtime().run_exclusive(
        [&] { cluster.get_store(target).delete_files(RangeSet({inode, inode + 1})); });
  }
  cluster.run_for(10s);
  for (const auto& [key, value] : cluster.get_disk(backup).get_image().index_rows) {
    EXPECT_FALSE(std::string_view("BCL").contains(key.front())) << key.front();
  }
}

class LargeFileResyncTest : public ReplicaIntegrityTest {
 protected:
  static constexpr uint64_t kChunkCount = 1600;

  // Returns the number of chunks that the primary lists.
  size_t run_resync() {
    const auto listed_count = std::make_shared<size_t>();
    cluster.add_message_observer([listed_count](const MessageView& message) {
      for (const wire::GroupMessage& item : message.header.peer_message().batch().messages()) {
        *listed_count += item.page().items_size();
      }
    });
    cluster.start_server(backup);
    EXPECT_TRUE(cluster.wait_for_full_replication());
    return *listed_count;
  }
};

TEST_F(LargeFileResyncTest, SkipsAnUnchangedFileAfterItsFirstPage) {
  save_chunks(kChunkCount, kInlineBytes);
  cluster.stop_server(backup);
  ScriptedFile other_file(cluster, 0, "other");
  ASSERT_OK(save_range(other_file, get_range(0, kInlineBytes)));
  const size_t listed_count = run_resync();
  EXPECT_GT(listed_count, 0);
  EXPECT_LT(listed_count, kChunkCount / 2);
  ASSERT_OK(check_replicas(cluster));
}

TEST_F(LargeFileResyncTest, FindsAnOverwriteBeyondTheFirstPage) {
  save_chunks(kChunkCount, kInlineBytes);
  cluster.stop_server(backup);
  ASSERT_OK(save_range(file, get_range(kChunkCount - 2, kInlineBytes), 2));
  // They forget which regions have changed.
  for (const TargetId target : {primary, other_backup}) cluster.start_server(target);
  run_resync();
  ASSERT_OK(check_replicas(cluster));
}

TEST_F(LargeFileResyncTest, ListsOnlyTheFirstPageAndTheChangedRegion) {
  save_chunks(kChunkCount, kInlineBytes);
  cluster.run_for(1s);
  cluster.stop_server(backup);
  ASSERT_OK(save_range(file, get_range(kChunkCount - 2, kInlineBytes), 2));
  EXPECT_LT(run_resync(), kChunkCount / 2);
  ASSERT_OK(check_replicas(cluster));
}

TEST_F(LargeFileResyncTest, FindsAMissingChunkOutsideTheChangedRegions) {
  save_chunks(kChunkCount, kInlineBytes);
  delete_chunks(backup, {kChunkCount / 2, kChunkCount / 2 + 1});
  cluster.run_for(1s);
  cluster.stop_server(backup);
  ASSERT_OK(save_range(file, get_range(kChunkCount - 2, kInlineBytes), 2));
  run_resync();
  ASSERT_OK(check_replicas(cluster));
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
  migrate_from_format3();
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
  migrate_from_format3();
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
  const DisabledRule rule(GetParam() ? "" : "D2.unexplained");
  save_chunks(8, kInlineBytes);
  cluster.run_for(2s);
  for (const TargetId target : {primary, other_backup}) delete_chunks(target, {3, 4});
  ScriptedFile other_file(cluster, 0, "other");
  cluster.stop_server(backup);
  ASSERT_OK(save_range(other_file, get_range(0, kInlineBytes)));
  cluster.start_server(backup);
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_EQ(cluster.get_store(backup).get_chunk_version({0, inode, 3}) != Version{}, GetParam());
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
  migrate_from_format3();
  ASSERT_THAT(run_scrub(), ElementsAre(inode));
  EXPECT_EQ(run_collection(), kStripeCount);
  cluster.stop_server(primary);
  ASSERT_OK(cluster.connect_client(1));
  ScriptedFile reader(cluster, 1, "survey");
  ASSERT_OK(verify_range(reader, get_range(3, kStripedBytes)));
}

TEST_F(LostReferenceTest, CollectionResumesWhenTheReplicasAreEqual) {
  migrate_from_format3();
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

TEST_F(LostReferenceTest, StripeIsLostWithoutTheCheckOfBackups) {
  const DisabledRule rule("S5.backups");
  EXPECT_EQ(run_collection(), kStripeCount - 1);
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

  // Leaves the reference of chunk 3 only on `backup`, and no record of a scrub on any replica.
  void restore_state_of_format_2() {
    const auto targets = cluster.get_map().groups.at(0).targets();
    for (const TargetId target : targets) {
      wire::ReplicaMetadata metadata;
      ASSERT_TRUE(metadata.ParseFromString(cluster.get_store(target).get_group_metadata(0)));
      ASSERT_TRUE(metadata.scrub().has_compared_all_replicas());
      metadata.clear_scrub();
      change_store(target, {.kind = Mutation::Kind::kSetGroupMetadata,
                            .group_metadata = metadata.SerializeAsString()});
      if (target != backup) {
        change_store(target, {.kind = Mutation::Kind::kReplaceChunk, .chunk_index = 3});
      }
    }
    cluster.run_for(2s);
  }

  void SetUp() override {
    LostReferenceTest::SetUp();
    cluster.run_for(2s);
  }
};

class UnverifiedGroupTest : public Format2LostReferenceTest {};
INSTANTIATE_TEST_SUITE_P(Rule, UnverifiedGroupTest, testing::Bool());

TEST_F(ReplicaIntegrityTest, GroupComparesItsReplicasOnlyOnce) {
  save_chunks(1, kStripedBytes);
  cluster.run_for(5s);
  test_hooks::path_counts.clear();
  restart_servers();
  EXPECT_EQ(test_hooks::path_counts["scrub.group_complete"], 0);
}

TEST_F(Format2LostReferenceTest, AbsentBackupDelaysNoCollectionInAFileWithoutSpans) {
  stop_backup_for_maintenance();
  ASSERT_OK(file.truncate(0));
  EXPECT_EQ(run_collection(), 0);
  EXPECT_FALSE(cluster.get_map().targets.at(backup).is_out());
}

TEST_F(Format2LostReferenceTest, UpgradeStartsAScrubThatKeepsTheReferenceOfAnAbsentBackup) {
  restore_state_of_format_2();
  test_hooks::path_counts.clear();
  restart_servers();
  EXPECT_GT(test_hooks::path_counts["scrub.group_complete"], 0);
  stop_backup_for_maintenance();
  EXPECT_EQ(run_collection(), kStripeCount);
  ASSERT_OK(cluster.connect_client(1));
  ScriptedFile reader(cluster, 1, "survey");
  ASSERT_OK(verify_range(reader, get_range(3, kStripedBytes)));
}

TEST_P(UnverifiedGroupTest, CollectionWaitsForTheOnlyBackupWithAReference) {
  const DisabledRule rule(GetParam() ? "" : "S5.unverified");
  restore_state_of_format_2();
  // No scrub can compare all replicas.
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_digests);
  });
  restart_servers();
  stop_backup_for_maintenance();
  cluster.run_for(5s);
  cluster.get_fabric().release_messages(hold);
  ASSERT_THAT(run_scrub(), IsEmpty());
  ASSERT_EQ(run_collection(), GetParam() ? kStripeCount : kStripeCount - 1);
  if (!GetParam()) return;
  cluster.start_server(backup);
  cluster.run_for(60s);
  for (const auto& [address, fragments] : read_stored_stripes(cluster)) {
    EXPECT_GT(fragments.size(), fragments.front().shape.data_count);
  }
  EXPECT_EQ(read_stored_stripes(cluster).size(), kStripeCount);
}

TEST_F(Format2LostReferenceTest, ScrubOfThreeOtherHoldersDoesNotVerifyAnAbsentBackup) {
  restore_state_of_format_2();
  const HoldId hold = cluster.get_fabric().hold_messages([](const MessageView& message) {
    return std::ranges::any_of(message.header.peer_message().batch().messages(),
                               &wire::GroupMessage::has_digests);
  });
  restart_servers();
  stop_backup_for_maintenance();
  cluster.run_for(5s);
  cluster.get_fabric().release_messages(hold);
  drain_other_backup();
  cluster.run_for(20s);
  ASSERT_EQ(list_holders(cluster.get_map().groups.at(0)).size(), 4);
  run_scrub();
  EXPECT_EQ(run_collection(), kStripeCount);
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
    migrate_from_format3();
    delete_chunks(target, {200, 201});
    EXPECT_THAT(run_scrub(), ElementsAre(inode));
    restart_servers();
    EXPECT_THAT(list_inconsistent_inodes(), ElementsAre(inode));
    EXPECT_THAT(administrator.get_status().problems(),
                testing::Contains(testing::HasSubstr("differ")));
    ASSERT_OK(save_range(file, get_range(200, kInlineBytes)));
    EXPECT_THAT(run_scrub(), IsEmpty());
  }
}

TEST_F(ReplicaIntegrityTest, ScrubReportsAChunkWithTheRightVersionAndMissingBytes) {
  save_chunks(8, kInlineBytes);
  migrate_from_format3();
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
  // The replicas are equal, so the finding retains no other stripe of the file.
  const stripe::StripeAddress address = read_stored_stripes(cluster).begin()->first;
  ASSERT_OK(save_range(file, get_range(0, kStripedBytes), 2));
  EXPECT_TRUE(cluster.run_until([&] { return !read_stored_stripes(cluster).contains(address); }));
}

TEST_F(ReplicaIntegrityTest, NextPrimaryContinuesTheScrub) {
  save_chunks(600, kInlineBytes);
  migrate_from_format3();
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
