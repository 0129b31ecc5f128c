#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "server/replication/replicator_fixture.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Not;

TEST_F(ReplicatorTest, HidesWriteUntilEveryBackupHasIt) {
  const auto hold = hold_batches(0, 2);
  const PendingStatus write = start_write(0, 7);
  std::optional<Result<ChunkData>> read;
  start_read(0, read);
  cluster.simulation.run_for(2s);
  EXPECT_FALSE(write->has_value());
  EXPECT_FALSE(read.has_value());
  EXPECT_EQ(read_value(1), 0);

  fabric.release_messages(hold);
  EXPECT_EQ(wait_for_error_code(write), 0);
  ASSERT_TRUE(read && *read);
  EXPECT_EQ(get_first_value(**read), 7);
}

TEST_F(ReplicatorTest, PendingWriteSurvivesBackupFailureInSameLeaseEpoch) {
  const uint64_t lease_epoch = get_group().lease_epoch();
  cluster.stop_server(2);
  commit_write(0, 7);
  EXPECT_EQ(get_group().in_sync_size(), 2);
  cluster.start_server(2);
  expect_equal_replicas();
  EXPECT_EQ(get_group().lease_epoch(), lease_epoch);
}

TEST_F(ReplicatorTest, ResendsTailAfterConnectionReset) {
  const uint64_t epoch = get_group().epoch();
  const PendingStatus write = start_write(0, 7);
  fabric.reset_connections("server-0");
  EXPECT_EQ(wait_for_error_code(write), 0);
  EXPECT_EQ(get_group().epoch(), epoch);
  EXPECT_EQ(test_hooks::path_counts["replication.resync"], 0);
}

TEST_F(ReplicatorTest, NewPrimaryRollsForwardFromOtherSurvivor) {
  hold_batches(0, 1);
  start_write(0, 7);
  cluster.simulation.run_for(50ms);
  cluster.stop_server(0);
  ASSERT_EQ(wait_for_primary(), 1);
  EXPECT_EQ(read_value(0), 7);
  EXPECT_EQ(test_hooks::path_counts["replication.roll_forward"], 1);
  EXPECT_EQ(test_hooks::path_counts["replication.resync"], 0);
}

TEST_F(ReplicatorTest, UndoesWritesThatOnlyTheOldPrimaryApplied) {
  commit_write(0, 7);
  fabric.isolate_node("server-0");
  const PendingStatus overwrite = start_write(0, 8);
  start_write(1, 9);
  EXPECT_EQ(wait_for_error_code(overwrite), ECANCELED);
  EXPECT_EQ(read_value(0), 7);
  fabric.heal_partitions();
  expect_equal_replicas();
  EXPECT_EQ(read_value(0), 7);
  EXPECT_EQ(read_value(1), 0);
}

TEST_F(ReplicatorTest, PrimaryCutOffFromManagerStopsBeforeSuccessorServes) {
  cluster.get_server(0).reaches_manager = false;
  ASSERT_TRUE(cluster.simulation.run_until([&] {
    const auto serving = cluster.list_serving(0);
    return !serving.empty() && serving.back() != 0;
  }));
  EXPECT_THAT(cluster.list_serving(0), ElementsAre(get_group().primary()));
  commit_write(0, 7);
}

TEST_F(ReplicatorTest, PrimaryDropsBackupThatOnlyItCannotReach) {
  fabric.block_direction("server-2", "server-0");
  commit_write(0, 7);
  EXPECT_EQ(get_group().in_sync_size(), 2);
  EXPECT_TRUE(cluster.get_map().targets.at(2).is_up());
  fabric.heal_partitions();
  expect_equal_replicas();
}

TEST_F(ReplicatorTest, NeverCommitsOnOneServer) {
  cluster.stop_server(2);
  commit_write(0, 7);
  cluster.stop_server(1);
  const PendingStatus write = start_write(0, 8);
  cluster.simulation.run_for(20s);
  EXPECT_FALSE(write->has_value());
  cluster.start_server(2);
  EXPECT_EQ(wait_for_error_code(write), 0);
  EXPECT_EQ(cluster.dump_group(2, 0), cluster.dump_group(0, 0));
}

TEST_F(ReplicatorTest, ColdStartTakesNewestOfTwoAndNeverTrustsOne) {
  commit_write(0, 7);
  const DiskImage old_image = cluster.get_server(0).disk.get_image();
  commit_write(0, 8);
  stop_all_servers();
  cluster.get_server(0).disk.restore_image(old_image);
  cluster.start_server(0);
  cluster.simulation.run_for(20s);
  EXPECT_THAT(cluster.list_serving(0), IsEmpty());

  cluster.start_server(1);
  EXPECT_EQ(read_value(0), 8);
  EXPECT_EQ(get_group().primary(), 1);
  cluster.start_server(2);
  expect_equal_replicas();
}

// Replay cannot tell this damage from a torn write, so the server silently loses a committed write.
TEST_F(ReplicatorTest, BitRotInLastFrameLosesNothingWhicheverTwoServersRestart) {
  uint64_t value = 0;
  for (ServerId damaged = 0; damaged < 3; ++damaged) {
    for (const ServerId distance : {1, 2}) {
      for (const bool is_payload : {true, false}) {
        cluster.simulation.run_for(1s);
        value = commit_write_and_crash_before_checkpoint(damaged, value + 1);
        corrupt_frame(damaged, value, is_payload);
        cluster.start_server(damaged);
        cluster.simulation.run_for(10s);
        EXPECT_THAT(cluster.list_serving(0), IsEmpty());
        EXPECT_THAT(cluster.dump_group(damaged, 0),
                    Not(HasSubstr(fmt::format("time={}\n", value))));

        cluster.start_server((damaged + distance) % 3);
        EXPECT_EQ(read_value(0), value);
        cluster.start_server((damaged + 3 - distance) % 3);
        expect_equal_replicas();
      }
    }
  }
}

TEST_F(ReplicatorTest, ResyncKeepsItsShareBesideDeepQueueOfWrites) {
  constexpr uint64_t kChunkCount = 32;
  cluster.stop_server(2);
  for (uint64_t index = 1; index <= kChunkCount; ++index) commit_write(index, 1);
  fabric.get_options() = {.min_latency = 100ms, .max_latency = 100ms, .socket_buffer_bytes = kGiB};
  const Mutation write = make_write({0, kInode, 0}, 0, kChunkBytes, 2);
  std::deque<PendingStatus> writes;
  const auto count_writes_until_copy = [&](uint64_t copy_count) {
    uint64_t write_count = 0;
    for (; test_hooks::path_counts["replication.resync_copy"] < copy_count; ++write_count) {
      writes.push_back(start_mutation(write));
      if (writes.size() < 192) continue;
      EXPECT_EQ(wait_for_error_code(writes.front()), 0);
      writes.pop_front();
    }
    return write_count;
  };
  cluster.start_server(2);
  count_writes_until_copy(1);
  EXPECT_LE(count_writes_until_copy(kChunkCount), 8 * kChunkCount);
}

TEST_F(ReplicatorTest, ResyncCopiesOnlyChunksThatDiffer) {
  for (uint64_t index = 0; index < 1500; ++index) start_write(index, index + 1);
  for (InodeId inode = 100; inode < 300; ++inode)
    start_mutation(make_write({0, inode, 0}, 0, 8, 1));
  commit_write(0, 1);
  cluster.stop_server(2);
  for (const uint64_t index : {3, 511, 512, 1400}) commit_write(index, 5000);
  ASSERT_EQ(wait_for_error_code(start_mutation(make_write({0, 299, 0}, 0, 8, 2))), 0);
  cluster.start_server(2);
  expect_equal_replicas();
  EXPECT_EQ(test_hooks::path_counts["replication.resync_copy"], 5);
}

TEST_F(ReplicatorTest, RebuildsEmptyDiskWhileOneChunkIsRewritten) {
  for (uint64_t index = 0; index < 50; ++index) commit_write(index, 1);
  cluster.stop_server(2);
  cluster.get_server(2).disk.restore_image({});
  commit_write(0, 2);
  cluster.start_server(2);
  for (uint64_t value = 3; !cluster.is_converged(); ++value) {
    ASSERT_LT(value, 10'000);
    start_write(25, value);
    cluster.simulation.run_for(200us);
  }
  commit_write(0, 3);
  expect_equal_replicas();
}

TEST_F(ReplicatorTest, RepairsCorruptionOnPrimaryAndBackup) {
  commit_write(0, 7);
  cluster.simulation.run_for(1s);
  ASSERT_TRUE(cluster.get_server(0).disk.corrupt_payload());
  ASSERT_TRUE(cluster.get_server(1).disk.corrupt_payload());
  EXPECT_EQ(read_value(0), 7);
  cluster.run_on_server(1, [](auto& process) { process.store->start_scrub(); });
  cluster.simulation.run_for(5s);
  EXPECT_EQ(test_hooks::path_counts["replication.chunk_repaired"], 2);
  for (const ServerId server : {0, 1, 2}) {
    wire::TargetReport report;
    cluster.run_on_server(server, [&](auto& process) { process.replicator->fill_report(report); });
    const uint64_t expected_count = server == 2 ? 0 : 1;
    EXPECT_EQ(report.statistics().corrupt_chunks_total(), expected_count) << "server=" << server;
    EXPECT_EQ(report.statistics().repaired_chunks_total(), expected_count) << "server=" << server;
  }
  expect_equal_replicas();
}

TEST_F(ReplicatorTest, ReadDoesNotWaitForRepairsThatWereQueuedBeforeItsChunk) {
  constexpr uint64_t kChunkCount = 400;
  for (uint64_t index = 0; index < kChunkCount; ++index) commit_write(index, index + 1);
  cluster.simulation.run_for(1s);
  ASSERT_TRUE(cluster.get_server(0).disk.corrupt_extent(
      make_write({0, kInode, 0}, 0, kWriteBytes, kChunkCount).extents[0].data));
  cluster.run_on_server(0, [](auto& process) {
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      process.replicator->repair_chunk({0, kInode, index});
    }
  });
  EXPECT_EQ(read_value(kChunkCount - 1), kChunkCount);
  EXPECT_LT(test_hooks::path_counts["replication.chunk_repaired"], kChunkCount / 2);
}

TEST_F(ReplicatorTest, RepairKeepsWritesThatOvertakeIt) {
  commit_write(0, 7);
  cluster.simulation.run_for(1s);
  ASSERT_TRUE(cluster.get_server(0).disk.corrupt_payload());
  cluster.run_on_server(0, [](auto& process) { process.replicator->repair_chunk({0, kInode, 0}); });
  EXPECT_EQ(wait_for_error_code(start_mutation(make_write({0, kInode, 0}, 16, 16, 8))), 0);
  cluster.simulation.run_for(1s);
  EXPECT_EQ(test_hooks::path_counts["replication.repair_merged_write"], 1);
  expect_equal_replicas();
}

TEST_F(ReplicatorTest, RepairMergesUncommittedWriteThatOnlyThePrimaryHas) {
  commit_write(0, 7);
  cluster.simulation.run_for(1s);
  ASSERT_TRUE(cluster.get_server(0).disk.corrupt_payload());
  cluster.stop_server(1);
  cluster.stop_server(2);
  const PendingStatus write = start_mutation(make_write({0, kInode, 0}, 16, 16, 8));
  cluster.start_server(1);
  cluster.start_server(2);
  EXPECT_EQ(wait_for_error_code(write), 0);
  EXPECT_EQ(read_value(0), 7);
  expect_equal_replicas();
}

TEST_F(ReplicatorTest, RepairMergesNoWriteIntoAnOutdatedChunk) {
  commit_write(0, 7);
  cluster.stop_server(1);
  ASSERT_EQ(wait_for_error_code(start_mutation(make_write({0, kInode, 0}, 128, 16, 8))), 0);
  cluster.simulation.run_for(1s);
  ASSERT_TRUE(cluster.get_server(0).disk.corrupt_payload());
  const auto hold = hold_batches(0, 2);
  const PendingStatus write = start_mutation(make_write({0, kInode, 0}, 256, 16, 9));
  cluster.start_server(1);
  cluster.simulation.run_for(2s);
  fabric.release_messages(hold);
  EXPECT_EQ(wait_for_error_code(write), 0);
  expect_equal_replicas();
}

// Server 1 recovers the group with a corrupt chunk, which server 0 has with an uncommitted write.
class NewerChunkTest : public ReplicatorTest {
 protected:
  void stop_primary_with_uncommitted_write() {
    commit_write(0, 7);
    cluster.simulation.run_for(1s);
    ASSERT_TRUE(cluster.get_server(1).disk.corrupt_payload());
    fabric.hold_messages([](const simulation::MessageView& message) {
      return std::ranges::any_of(message.header.peer_message().batch().messages(),
                                 [](const auto& item) { return item.entry().inode() == kInode; });
    });
    start_mutation(make_write({0, kInode, 0}, 16, 16, 8));
    cluster.simulation.run_for(200ms);
    cluster.stop_server(0, true);
  }

  // Keeps the new primary's marker from being committed.
  simulation::HoldId hold_acknowledgements(ServerId source) {
    return fabric.hold_messages([source](const simulation::MessageView& message) {
      return message.source == ReplicatedCluster::get_name(source) &&
             std::ranges::any_of(message.header.peer_message().batch().messages(),
                                 [](const auto& item) {
                                   const auto& version = item.acknowledgement().durable_version();
                                   return version.epoch() > 0 && version.sequence() == 0;
                                 });
    });
  }
};

TEST_F(NewerChunkTest, IsNotAdoptedWhileABackupStreams) {
  stop_primary_with_uncommitted_write();
  const auto hold = hold_acknowledgements(2);
  cluster.simulation.run_for(2s);
  ASSERT_EQ(get_group().primary(), 1);
  cluster.start_server(0);
  cluster.simulation.run_for(2s);
  fabric.release_messages(hold);
  expect_equal_replicas();
}

TEST_F(NewerChunkTest, ReachesABackupThatWasAbsentWhenItWasAdopted) {
  stop_primary_with_uncommitted_write();
  const auto hold = hold_acknowledgements(0);
  cluster.stop_server(2);
  cluster.simulation.run_for(2s);
  ASSERT_EQ(get_group().primary(), 1);
  cluster.start_server(0);
  cluster.simulation.run_for(2s);
  ASSERT_EQ(test_hooks::path_counts["replication.repair_adopted_newer_version"], 1);
  cluster.start_server(2);
  cluster.simulation.run_for(2s);
  fabric.release_messages(hold);
  expect_equal_replicas();
}

TEST_F(ReplicatorTest, ResyncSendsNoChunkThatWasTruncatedDuringItsRead) {
  for (uint64_t index = 0; index < 50; ++index) commit_write(index, 1);
  cluster.stop_server(2);
  cluster.get_server(2).disk.restore_image({});
  commit_write(0, 2);
  cluster.start_server(2);
  ASSERT_TRUE(cluster.simulation.run_until(
      [] { return test_hooks::path_counts["replication.resync_copy"] > 0; }));
  EXPECT_EQ(
      wait_for_error_code(start_mutation({.kind = Mutation::Kind::kTruncate, .inode = kInode})), 0);
  expect_equal_replicas();
  EXPECT_EQ(test_hooks::path_counts["replication.resync_totals_differ"], 0);
}

TEST_F(ReplicatorTest, ResyncAppliesEntriesOfSeveralFragmentedChunksWithoutBlocking) {
  const auto write_references = [this](uint64_t round) {
    Mutation write{.inode = kInode, .chunk_index = round % 50 * 4, .writers = {1, 1, 1, 1}};
    for (uint64_t index = 0; index < write.writers.size(); ++index) {
      const uint64_t offset = (write.chunk_index + index) * kChunkBytes + round / 50 * 100;
      write.extents.push_back({offset, {}, 0, {.stripe = 1, .stored_bytes = 40, .length = 40}});
    }
    return start_mutation(write);
  };
  for (uint64_t round = 0; round < 500; ++round)
    ASSERT_EQ(wait_for_error_code(write_references(round)), 0);
  for (int restart = 0; restart < 10; ++restart) {
    cluster.stop_server(2);
    commit_write(1000, 1);
    cluster.start_server(2);
    for (uint64_t round = 0; !cluster.is_converged(); ++round) {
      ASSERT_LT(round, 10'000);
      ASSERT_EQ(wait_for_error_code(write_references(round)), 0);
    }
  }
  EXPECT_EQ(cluster.get_server(2).disk.get_blocking_read_count(), 0);
}

TEST(SurplusCopyTest, IsDeletedOnlyWhileThreeMembersRun) {
  ReplicatedCluster cluster({.server_count = 4});
  ASSERT_TRUE(cluster.simulation.run_until([&] { return cluster.is_converged(); }));
  const auto members = cluster.get_map().groups.at(0).targets();
  cluster.stop_server(members[2]);
  cluster.change_map([&](ClusterMap& map) { map.targets[members[2]].set_is_draining(true); });
  cluster.simulation.run_for(10s);
  cluster.stop_server(members[1]);
  cluster.simulation.run_for(5s);
  for (const size_t index : {2, 1}) {
    cluster.start_server(members[static_cast<int>(index)]);
    cluster.simulation.run_for(5s);
    EXPECT_EQ(cluster.get_server(members[2]).process->store->list_groups().empty(), index == 1);
  }
}

// All servers restart while only server 0 has the last write to chunk 0.
class CorruptNewestCopyTest : public ReplicatorTest {
 protected:
  void restart_with_corruption(const Mutation& corrupt_write) {
    ASSERT_EQ(wait_for_error_code(start_mutation(committed_write)), 0);
    cluster.simulation.run_for(1s);
    fabric.isolate_node("server-0");
    start_mutation(uncommitted_write);
    // Replay would take corruption in the last frame for a torn write.
    cluster.simulation.run_for(100ms);
    start_write(1, 9);
    cluster.simulation.run_for(400ms);
    stop_all_servers();
    ASSERT_TRUE(cluster.get_server(0).disk.corrupt_extent(corrupt_write.extents[0].data));
    fabric.heal_partitions();
    for (ServerId server = 0; server < 3; ++server) cluster.start_server(server);
  }

  const Mutation committed_write = make_write({0, kInode, 0}, 0, kWriteBytes, 7);
  const Mutation uncommitted_write = make_write({0, kInode, 0}, 16, 16, 8);
};

TEST_F(CorruptNewestCopyTest, ColdStartAbandonsNewestCopyIfItIsCorrupt) {
  restart_with_corruption(uncommitted_write);
  EXPECT_EQ(read_value(0), 7);
  expect_equal_replicas();
  EXPECT_GT(test_hooks::path_counts["replication.damaged_primary_resigns"], 0);
}

TEST_F(CorruptNewestCopyTest, ColdStartRepairsNewestCopy) {
  restart_with_corruption(committed_write);
  EXPECT_EQ(read_value(0), 7);
  expect_equal_replicas();
}

TEST_F(CorruptNewestCopyTest, ColdStartOfTwoMembersRepairsNewestCopy) {
  cluster.stop_server(2);
  restart_with_corruption(committed_write);
  cluster.simulation.run_for(60s);
  ASSERT_THAT(cluster.list_serving(0), Not(IsEmpty()));
  EXPECT_EQ(read_value(0), 7);
  EXPECT_EQ(read_value(1), 9);
  expect_equal_replicas();
}

// A known issue, which is expected to fail. See
// journal/bugs/replication/corrupt-chunk-in-a-group-of-two.md.
TEST_F(CorruptNewestCopyTest, ColdStartOfTwoMembersAbandonsNewestCopyIfItIsCorrupt) {
  cluster.stop_server(2);
  restart_with_corruption(uncommitted_write);
  cluster.simulation.run_for(60s);
  const bool is_serving = !cluster.list_serving(0).empty();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_serving), "is_serving");
}

TEST_F(ReplicatorTest, ReadFailsIfEveryReplicaIsCorrupt) {
  commit_write(0, 7);
  cluster.simulation.run_for(1s);
  for (ServerId server = 0; server < 3; ++server) {
    ASSERT_TRUE(cluster.get_server(server).disk.corrupt_payload());
  }
  EXPECT_EQ(read_value(0), -EIO);
}

// Chunk 0 has three extents with the values 1 to 3.
class ScatteredDamageTest : public ReplicatorTest {
 protected:
  static Mutation make_extent_write(uint64_t value) {
    return make_write({0, kInode, 0}, (value - 1) * kWriteBytes, kWriteBytes, value);
  }

  void write_extents() {
    for (const uint64_t value : {1, 2, 3}) {
      ASSERT_EQ(wait_for_error_code(start_mutation(make_extent_write(value))), 0);
    }
    cluster.simulation.run_for(1s);
  }

  void corrupt_extents(ServerId server, std::initializer_list<uint64_t> values) {
    for (const uint64_t value : values) {
      ASSERT_TRUE(
          cluster.get_server(server).disk.corrupt_extent(make_extent_write(value).extents[0].data));
    }
  }

  // Server 2 misses `missed_write`, and the other two lose the bytes of `corrupt_write`.
  void corrupt_after_missed_write(const Mutation& missed_write, const Mutation& corrupt_write) {
    cluster.stop_server(2);
    ASSERT_EQ(wait_for_error_code(start_mutation(missed_write)), 0);
    cluster.simulation.run_for(1s);
    for (const ServerId server : {0, 1}) {
      ASSERT_TRUE(cluster.get_server(server).disk.corrupt_extent(corrupt_write.extents[0].data));
    }
    cluster.start_server(2);
    cluster.simulation.run_for(5s);
  }
};

TEST_F(ScatteredDamageTest, ReadCombinesTheIntactExtentsOfThreeReplicas) {
  write_extents();
  corrupt_extents(0, {1, 2});
  corrupt_extents(1, {2, 3});
  corrupt_extents(2, {1, 3});
  std::optional<Result<ChunkData>> data;
  start_read(0, data);
  cluster.simulation.run_for(10s);
  ASSERT_TRUE(data && *data);
  ASSERT_EQ((*data)->extents.size(), 3);
  for (const uint64_t value : {1, 2, 3}) {
    const Extent expected = make_extent_write(value).extents[0];
    EXPECT_EQ((*data)->extents[value - 1].get_range(), expected.get_range());
    EXPECT_EQ((*data)->extents[value - 1].checksum, expected.checksum);
  }
  expect_equal_replicas();
}

TEST_F(ScatteredDamageTest, RepairCombinesExtentsWhileTheChunkIsWritten) {
  write_extents();
  corrupt_extents(0, {1, 2});
  corrupt_extents(1, {2, 3});
  corrupt_extents(2, {1, 3});
  cluster.run_on_server(0, [](auto& process) { process.replicator->repair_chunk({0, kInode, 0}); });
  for (uint64_t value = 4; value < 200; ++value) {
    ASSERT_EQ(wait_for_error_code(start_mutation(make_extent_write(value))), 0);
  }
  EXPECT_GE(test_hooks::path_counts["replication.chunk_repaired"], 3);
  EXPECT_EQ(read_value(0), 1);
  expect_equal_replicas();
}

TEST_F(ScatteredDamageTest, ResyncCombinesTheIntactExtentsOfTwoReplicas) {
  write_extents();
  corrupt_extents(0, {1});
  corrupt_extents(1, {2});
  cluster.stop_server(2);
  cluster.get_server(2).disk.restore_image({});
  cluster.start_server(2);
  cluster.simulation.run_for(5s);
  expect_equal_replicas();
  EXPECT_EQ(read_value(0), 1);
}

TEST_F(ScatteredDamageTest, RepairUsesAnIntactExtentOfAnOlderChunkVersion) {
  write_extents();
  corrupt_after_missed_write(make_extent_write(4), make_extent_write(1));
  EXPECT_EQ(read_value(0), 1);
  expect_equal_replicas();
}

TEST_F(ScatteredDamageTest, RepairUsesAnExtentWhoseCommitTheOlderCopyHasMissed) {
  ASSERT_EQ(wait_for_error_code(start_mutation(make_extent_write(1))), 0);
  corrupt_after_missed_write(make_extent_write(4), make_extent_write(1));
  EXPECT_EQ(read_value(0), 1);
  expect_equal_replicas();
}

TEST_F(ScatteredDamageTest, RepairUsesAnOlderChunkThatWasItselfRepaired) {
  write_extents();
  cluster.run_on_server(2, [](auto& process) { process.replicator->repair_chunk({0, kInode, 0}); });
  cluster.simulation.run_for(1s);
  ASSERT_EQ(test_hooks::path_counts["replication.chunk_repaired"], 1);
  stop_all_servers();  // The repair has left the chunk in a cache.
  for (ServerId server = 0; server < 3; ++server) cluster.start_server(server);
  cluster.simulation.run_for(5s);
  corrupt_after_missed_write(make_extent_write(4), make_extent_write(1));
  EXPECT_EQ(read_value(0), 1);
  expect_equal_replicas();
}

TEST_F(ScatteredDamageTest, RepairUsesAnOlderChunkForAnExtentThatARepairCopied) {
  write_extents();
  cluster.stop_server(2);
  ASSERT_EQ(wait_for_error_code(start_mutation(make_extent_write(4))), 0);
  for (const ServerId server : {0, 1}) {
    cluster.run_on_server(server,
                          [](auto& process) { process.replicator->repair_chunk({0, kInode, 0}); });
    cluster.simulation.run_for(1s);
  }
  ASSERT_EQ(test_hooks::path_counts["replication.chunk_repaired"], 2);
  for (const ServerId server : {0, 1}) {
    corrupt_extents(server, {1});
    cluster.stop_server(server);  // The repair has left the chunk in a cache.
  }
  for (ServerId server = 0; server < 3; ++server) cluster.start_server(server);
  cluster.simulation.run_for(5s);
  EXPECT_EQ(read_value(0), 1);
}

TEST_F(ScatteredDamageTest, RepairRejectsAnExtentThatAMissedWriteReplaced) {
  write_extents();
  const Mutation overwrite = make_write({0, kInode, 0}, 0, kWriteBytes, 4);
  corrupt_after_missed_write(overwrite, overwrite);
  EXPECT_EQ(read_value(0), -EIO);
}

TEST_F(ScatteredDamageTest, ExtentThatNoReplicaHasDoesNotBecomeAHole) {
  write_extents();
  corrupt_extents(0, {1, 2});
  corrupt_extents(1, {2, 3});
  corrupt_extents(2, {2});
  EXPECT_EQ(read_value(0), -EIO);
  EXPECT_EQ(test_hooks::path_counts["replication.chunk_repaired"], 0);
}

TEST_F(ReplicatorTest, FullBackupRefusesWritesButNotReadsOrTruncates) {
  commit_write(0, 7);
  cluster.get_server(2).disk.set_capacity(0);
  cluster.simulation.run_for(2s);
  EXPECT_EQ(wait_for_error_code(start_write(0, 8)), ENOSPC);
  EXPECT_EQ(read_value(0), 7);
  EXPECT_EQ(
      wait_for_error_code(start_mutation({.kind = Mutation::Kind::kTruncate, .inode = kInode})), 0);
  cluster.get_server(2).disk.set_capacity(kGiB);
  cluster.simulation.run_for(2s);
  commit_write(0, 9);
}

TEST_F(ReplicatorTest, ReservedSpaceRefusesClientsButNoRepairOrRewrite) {
  commit_write(0, 7);
  const ServerId primary = cluster.list_serving(0).at(0);
  cluster.run_on_server(primary, [](ReplicatedCluster::Process& process) {
    process.ledger.set_balances(process.store->get_space().available_bytes, {{kInode + 1, 1}});
    EXPECT_EQ(process.replicator->check_space(0, {.inode = kInode, .byte_count = kKiB}),
              SpaceVerdict::kRefused);
  });
  commit_write(0, 8);
}

TEST_F(ReplicatorTest, HungDiskTakesServerOutUntilItRecovers) {
  cluster.get_server(2).disk.set_hung(true);
  commit_write(0, 7);
  EXPECT_FALSE(cluster.get_map().targets.at(2).is_up());
  cluster.get_server(2).disk.set_hung(false);
  expect_equal_replicas();
}

TEST_F(ReplicatorTest, StatisticsIgnoreOnlyShortInterruptions) {
  const auto count_serving_groups = [&] {
    wire::TargetReport report;
    cluster.run_on_server(0, [&](auto& process) { process.replicator->fill_report(report); });
    return report.statistics().serving_groups();
  };
  cluster.set_paused(1, true);
  cluster.set_paused(2, true);
  cluster.simulation.run_for(700ms);
  EXPECT_THAT(cluster.list_serving(0), IsEmpty());
  EXPECT_EQ(count_serving_groups(), 1);
  cluster.simulation.run_for(2s);
  EXPECT_EQ(count_serving_groups(), 0);
}

TEST_F(ReplicatorTest, PauseOfAllServersCausesNoFailover) {
  const uint64_t epoch = get_group().epoch();
  const PendingStatus write = start_write(0, 7);
  for (ServerId server = 0; server < 3; ++server) cluster.set_paused(server, true);
  cluster.simulation.run_for(4s);
  for (ServerId server = 0; server < 3; ++server) cluster.set_paused(server, false);
  EXPECT_EQ(wait_for_error_code(write), 0);
  cluster.simulation.run_for(4s);
  EXPECT_EQ(get_group().epoch(), epoch);
  EXPECT_EQ(test_hooks::path_counts["replication.peer_suspected"], 0);
}

}  // namespace
}  // namespace seamfs
