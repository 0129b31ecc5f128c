// A group of four members, of which a commit waits for three.
#include "server/replication/replicator_fixture.h"
#include "shared/placement/membership.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

class QuorumTest : public ReplicatorTest {
 protected:
  QuorumTest() : ReplicatorTest({.server_count = 6}) {}

  void SetUp() override {
    ReplicatorTest::SetUp();
    members.assign(get_group().targets().begin(), get_group().targets().end());
    ASSERT_EQ(members.size(), 4);
    commit_write(0, 1);
    cluster.simulation.run_for(300ms);
  }

  // Commits the value 2 in chunk 0 without `laggard`.
  simulation::HoldId commit_without(ServerId laggard) {
    const simulation::HoldId hold = hold_batches(members[0], laggard);
    commit_write(0, 2);
    commit_write(1, 2);  // Announces the commit of the first write.
    return hold;
  }

  void set_primary(ServerId server) {
    cluster.change_map([server](ClusterMap& map) {
      wire::Group& group = map.groups.at(0);
      group.set_primary(server);
      group.set_primary_incarnation(map.targets.at(server).incarnation());
      group.set_epoch(map.revision);
      group.set_lease_epoch(map.revision);
      group.set_is_primary_pinned(true);
    });
  }

  // Makes members[3] the primary, when only the other backups still grant leases to members[0].
  void replace_primary_that_stays_serving() {
    fabric.partition_nodes(ReplicatedCluster::get_name(members[0]),
                           ReplicatedCluster::get_name(members[3]));
    cluster.simulation.run_for(780ms);
    cluster.get_server(members[0]).reaches_manager = false;
    set_primary(members[3]);
  }

  bool is_serving(ServerId server) {
    return std::ranges::count(cluster.list_serving(0), server) > 0;
  }

  static uint64_t count_resyncs() { return test_hooks::path_counts["replication.resync"]; }

  std::vector<ServerId> members;  // The first is the primary.
};

TEST_F(QuorumTest, CommitWaitsForThreeDisksAndNotForTheFourth) {
  cluster.get_server(members[1]).disk.set_hung(true);
  const Duration start_time = cluster.simulation.get_time();
  commit_write(0, 2);
  EXPECT_LT(cluster.simulation.get_time() - start_time, 50ms);
  cluster.get_server(members[2]).disk.set_hung(true);
  const PendingStatus result = start_write(0, 3);
  cluster.simulation.run_for(2s);
  EXPECT_FALSE(result->has_value());
  cluster.get_server(members[1]).disk.set_hung(false);
  EXPECT_EQ(wait_for_error_code(result), 0);
  cluster.get_server(members[2]).disk.set_hung(false);
  cluster.simulation.run_for(1s);
  expect_equal_replicas();
  EXPECT_EQ(count_resyncs(), 0);
}

TEST_F(QuorumTest, SilentBackupInterruptsNothingEvenWithoutAManager) {
  cluster.get_server(members[0]).reaches_manager = false;
  cluster.set_paused(members[2], true);
  for (uint64_t value = 2; value < 12; ++value) {
    cluster.simulation.run_for(100ms);
    ASSERT_TRUE(is_serving(members[0]));
    commit_write(0, value);
  }
}

TEST_F(QuorumTest, BacklogOfALaggingMemberIsBounded) {
  const simulation::HoldId hold = hold_batches(members[0], members[3]);
  const Mutation write = make_write({0, kInode, 0}, 0, kChunkBytes, 2);
  uint64_t committed_bytes = 0;
  PendingStatus result;
  for (; committed_bytes < 140 * kMiB; committed_bytes += kChunkBytes) {
    result = start_mutation(write);
    if (!cluster.simulation.run_until([&] { return result->has_value(); }, 1s)) break;
  }
  EXPECT_GT(committed_bytes, 120 * kMiB);
  EXPECT_LE(committed_bytes, 128 * kMiB);
  fabric.release_messages(hold);
  EXPECT_EQ(wait_for_error_code(result), 0);
  EXPECT_EQ(count_resyncs(), 0);
}

TEST_F(QuorumTest, FullTailRemovesOnlyTheSlowestOfSeveralDemotedMembers) {
  cluster.change_map([this](ClusterMap& map) {
    for (const size_t index : {1, 2, 3}) map.targets.at(members[index]).set_is_slow(true);
  });
  hold_batches(members[0], members[2]);
  const Mutation write = make_write({0, kInode, 0}, 0, kChunkBytes, 2);
  for (int count = 0; count < 140; ++count) {
    const PendingStatus result = start_mutation(write);
    ASSERT_TRUE(cluster.simulation.run_until([&] { return result->has_value(); }, 1s))
        << "count=" << count;
  }
  EXPECT_EQ(get_group().in_sync_size(), 3);
  EXPECT_FALSE(is_in_sync(get_group(), members[2]));
  EXPECT_EQ(count_resyncs(), 0);
}

TEST_F(QuorumTest, RecoveryDoesNotWaitForADemotedMember) {
  cluster.change_map([this](ClusterMap& map) { map.targets.at(members[3]).set_is_slow(true); });
  commit_without(members[3]);
  hold_batches(members[1], members[3]);
  cluster.stop_server(members[0], /*is_power_loss=*/true);
  set_primary(members[1]);
  ASSERT_TRUE(cluster.simulation.run_until([&] { return is_serving(members[1]); }, 2s));
  EXPECT_EQ(read_value(0), 2);
}

TEST_F(QuorumTest, LaggingMemberDoesNotRecoverAlone) {
  commit_without(members[3]);
  cluster.stop_server(members[0], /*is_power_loss=*/true);
  cluster.set_paused(members[1], true);
  cluster.set_paused(members[2], true);
  set_primary(members[3]);
  cluster.simulation.run_for(5s);
  EXPECT_TRUE(cluster.list_serving(0).empty());
  cluster.set_paused(members[1], false);
  EXPECT_EQ(read_value(0), 2);
}

TEST_F(QuorumTest, LaggingMemberAndOldDiskAreTooFewWitnesses) {
  const DiskImage old_image = cluster.get_server(members[1]).disk.get_image();
  commit_without(members[3]);
  stop_all_servers();
  cluster.get_server(members[1]).disk.restore_image(old_image);
  for (ServerId server = 0; server < 6; ++server) {
    if (server != members[0] && server != members[2]) cluster.start_server(server);
  }
  cluster.simulation.run_for(10s);
  ASSERT_TRUE(cluster.list_serving(0).empty());
  cluster.start_server(members[2]);
  cluster.simulation.run_for(10s);
  // Two of these three are behind a commit that the third knows, so one of them is old.
  cluster.start_server(members[0]);
  EXPECT_EQ(read_value(0), 2);
}

TEST_F(QuorumTest, OldDiskDoesNotPassForTheLaggingMember) {
  const DiskImage old_image = cluster.get_server(members[1]).disk.get_image();
  commit_write(2, 1);
  cluster.simulation.run_for(300ms);
  commit_without(members[3]);
  stop_all_servers();
  cluster.get_server(members[1]).disk.restore_image(old_image);
  for (ServerId server = 0; server < 6; ++server) {
    if (server != members[0] && server != members[2]) cluster.start_server(server);
  }
  cluster.simulation.run_for(10s);
  EXPECT_FALSE(cluster.accept_complete_copy(0));
}

TEST_F(QuorumTest, TwoOldDisksAndTheLaggingMemberWaitForTheFourth) {
  const DiskImage older_image = cluster.get_server(members[0]).disk.get_image();
  commit_write(2, 1);
  cluster.simulation.run_for(300ms);
  const DiskImage old_image = cluster.get_server(members[1]).disk.get_image();
  const simulation::HoldId hold = commit_without(members[3]);
  stop_all_servers();
  fabric.release_messages(hold);
  cluster.get_server(members[0]).disk.restore_image(older_image);
  cluster.get_server(members[1]).disk.restore_image(old_image);
  for (ServerId server = 0; server < 6; ++server) {
    if (server != members[2]) cluster.start_server(server);
  }
  cluster.simulation.run_for(10s);
  EXPECT_TRUE(cluster.list_serving(0).empty());
}

TEST_F(QuorumTest, LaggingMemberIsAWitnessAfterAPowerLoss) {
  commit_without(members[3]);
  cluster.simulation.run_for(300ms);
  stop_all_servers();
  for (ServerId server = 0; server < 6; ++server) {
    if (server != members[0]) cluster.start_server(server);
  }
  EXPECT_EQ(read_value(0), 2);
}

TEST_F(QuorumTest, SetShrinksOnlyOnceTheLaggingMemberHasCaughtUp) {
  const simulation::HoldId hold = commit_without(members[3]);
  cluster.stop_server(members[1]);
  cluster.simulation.run_for(2s);
  EXPECT_EQ(get_group().max_lagging_count(), 1);
  fabric.release_messages(hold);
  cluster.simulation.run_for(50ms);
  EXPECT_EQ(get_group().in_sync_size(), 3);
  EXPECT_EQ(get_group().max_lagging_count(), 0);
}

TEST_F(QuorumTest, NewPrimaryWaitsForLeasesThatOtherMembersGranted) {
  replace_primary_that_stays_serving();
  ASSERT_TRUE(cluster.simulation.run_until([&] { return is_serving(members[3]); }));
  EXPECT_FALSE(is_serving(members[0]));
}

TEST_F(QuorumTest, LeaseOfTheLaggingMemberAloneLetsNoEarlierPrimaryServe) {
  commit_without(members[3]);
  for (const size_t index : {0, 3}) {
    cluster.get_server(members[index]).reaches_manager = false;
    for (const size_t other_index : {1, 2}) {
      fabric.partition_nodes(ReplicatedCluster::get_name(members[index]),
                             ReplicatedCluster::get_name(members[other_index]));
    }
  }
  set_primary(members[1]);
  ASSERT_TRUE(cluster.simulation.run_until([&] { return is_serving(members[1]); }));
  EXPECT_FALSE(is_serving(members[0]));
  EXPECT_EQ(read_value(0), 2);
}

TEST_F(QuorumTest, SetKeepsItsQuorumWhileAnEarlierPrimaryServes) {
  replace_primary_that_stays_serving();
  ASSERT_TRUE(cluster.simulation.run_until([&] { return get_group().max_lagging_count() == 0; }));
  EXPECT_FALSE(is_serving(members[0]));
}

TEST_F(QuorumTest, LaggingPrimaryThatCannotRollForwardHandsOverToTheNewest) {
  const simulation::HoldId hold = commit_without(members[3]);
  // The restarts discard the tails of all members that have the write.
  for (size_t index = 0; index < 3; ++index)
    cluster.stop_server(members[index], /*is_power_loss=*/true);
  cluster.simulation.run_for(1500ms);
  fabric.release_messages(hold);
  set_primary(members[3]);
  for (size_t index = 0; index < 3; ++index) cluster.start_server(members[index]);
  EXPECT_EQ(read_value(0), 2);
  EXPECT_GT(test_hooks::path_counts["replication.handover_to_newest"], 0);
}

TEST_F(QuorumTest, LaggingMemberRevivesNoFindingThatATruncateHasEnded) {
  const auto has_finding = [&] {
    bool is_covered = false;
    cluster.run_on_server(wait_for_primary(), [&](auto& process) {
      is_covered = process.replicator->get_findings(0).covers_file(kInode);
    });
    return is_covered;
  };
  cluster.simulation.run_for(1s);  // The first scrub ends.
  cluster.run_on_server(members[0], [](auto& process) {
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): only damage would add a finding.
    const_cast<replication::FindingList&>(process.replicator->get_findings(0))
        .add_range(wire::Finding::MISSING_BYTES, kInode, get_chunk_range(1));
  });
  cluster.simulation.run_for(300ms);
  ASSERT_TRUE(has_finding());
  hold_batches(members[0], members[3]);
  ASSERT_EQ(
      wait_for_error_code(start_mutation({.kind = Mutation::Kind::kTruncate, .inode = kInode})), 0);
  cluster.stop_server(members[0], /*is_power_loss=*/true);
  set_primary(members[1]);
  cluster.simulation.run_for(5s);
  EXPECT_FALSE(has_finding());
}

TEST_F(QuorumTest, ReturningMemberGetsOnlyWhatItMissed) {
  for (const size_t index : {2, 0}) {
    cluster.stop_server(members[index], /*is_power_loss=*/true);
    for (uint64_t value = 1; value <= 100; ++value) {
      cluster.simulation.run_for(100ms);
      commit_write(100 * index + value, value);
    }
    ASSERT_EQ(get_group().in_sync_size(), 3);
    cluster.start_server(members[index]);
    expect_equal_replicas();
  }
  EXPECT_EQ(count_resyncs(), 0);
}

TEST_F(QuorumTest, MemberThatMissesMoreThanTheTailsRetainGetsAResync) {
  cluster.stop_server(members[2]);
  const Mutation write = make_write({0, kInode, 0}, 0, kChunkBytes, 2);
  for (int count = 0; count < 70; ++count) ASSERT_EQ(wait_for_error_code(start_mutation(write)), 0);
  cluster.start_server(members[2]);
  expect_equal_replicas();
  EXPECT_EQ(count_resyncs(), 1);
}

// The indexes into `members` of the lagging member and of the two that fail.
class DoubleLossTest : public QuorumTest,
                       public ::testing::WithParamInterface<std::array<size_t, 3>> {};

TEST_P(DoubleLossTest, SurvivorsServeWithinTwoSecondsWithoutAResync) {
  const auto [laggard, first, second] = GetParam();
  const simulation::HoldId hold = commit_without(members[laggard]);
  const Duration fault_time = cluster.simulation.get_time();
  fabric.reset_connections(ReplicatedCluster::get_name(members[0]),
                           ReplicatedCluster::get_name(members[laggard]));
  cluster.stop_server(members[first], /*is_power_loss=*/true);
  cluster.stop_server(members[second], /*is_power_loss=*/true);
  fabric.release_messages(hold);
  commit_write(3, 3);
  EXPECT_LT(cluster.simulation.get_time() - fault_time, 2s);
  EXPECT_EQ(read_value(0), 2);
  EXPECT_EQ(read_value(1), 2);
  EXPECT_EQ(count_resyncs(), 0);
  EXPECT_FALSE(cluster.get_map().is_fully_replicated(get_group()));
}

INSTANTIATE_TEST_SUITE_P(Members, DoubleLossTest,
                         ::testing::ValuesIn(std::vector<std::array<size_t, 3>>{
                             {1, 0, 2}, {2, 0, 3}, {3, 0, 1}, {3, 0, 2}, {1, 0, 1}, {1, 2, 3}}));

}  // namespace
}  // namespace seamfs
