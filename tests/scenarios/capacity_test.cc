// Full disks and full clusters.

#include "scenarios/small_disks.h"

namespace seamfs::simulation::small_disks {
namespace {

// The parameter enables stripes.
class CapacityTest : public testing::TestWithParam<bool> {};

TEST_P(CapacityTest, RebuildLeavesSpaceForWrites) {
  SimulatedCluster cluster(make_small_disk_options(4, GetParam()));
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_batches(file, 0, 224));
  cluster.stop_server(3);
  cluster.run_for(60s);
  ASSERT_OK(save_batches(file, 224, 232));
  ASSERT_OK(verify_range(file, {0, 232 * kBatchBytes}));
}

TEST_P(CapacityTest, FullClusterRefusesWritesAndRecoversAfterDelete) {
  SimulatedCluster cluster(make_small_disk_options(6, GetParam()));
  ASSERT_OK(cluster.connect_clients());
  cluster.run_for(1s);
  const auto capacity = start_client_call<Capacity>(cluster, 0, [](Client& client, auto callback) {
                          client.get_capacity(kRootInode, std::move(callback));
                        }).wait_for_result();
  ASSERT_OK(capacity);
  const uint64_t batch_count = capacity->free_bytes / kBatchBytes * 9 / 10;
  // Each disk keeps 4 MiB of reserve, 3 MiB of open segments and 8 MiB of margins, and has logged
  // the creation of its groups.
  EXPECT_GE(capacity->free_bytes, (GetParam() ? 8 : 3) * (25 * kMiB - 11 * kKiB) / 2);
  ScriptedFile file(cluster, 0, "first");
  ASSERT_OK(save_batches(file, 0, batch_count));
  EXPECT_EQ(get_error_code(save_batches(file, batch_count, 2 * batch_count)), ENOSPC);
  ASSERT_OK(verify_range(file, {0, 8 * kMiB}));

  std::ignore = file.close();
  ASSERT_OK(start_client_call<void>(cluster, 0, [](Client& client, auto callback) {
              client.remove(kRootInode, "first", false, std::move(callback));
            }).wait_for_result());
  cluster.run_for(10s);
  ScriptedFile second_file(cluster, 0, "second");
  ASSERT_OK(save_batches(second_file, 0, batch_count));
}

INSTANTIATE_TEST_SUITE_P(Stripes, CapacityTest, testing::Bool());

Status overwrite_stripe_in_full_cluster() {
  SimulatedCluster cluster(make_small_disk_options(6, /*has_stripes=*/true));
  SEAMFS_RETURN_IF_ERROR(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  SEAMFS_RETURN_IF_ERROR(save_batches(file, 0, 4));
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    cluster.get_disk(index).set_capacity(6 * kMiB);
  }
  cluster.run_for(5s);
  SEAMFS_RETURN_IF_ERROR(write_range(file, {0, 100}));
  return file.start_sync().wait_for_result(30s);
}

TEST(FullClusterTest, RefusedOverwriteFailsInsteadOfWaitingForItsOwnSpace) {
  EXPECT_EQ(get_error_code(overwrite_stripe_in_full_cluster()), ENOSPC);
  const DisabledRule rule("C7.report");
  EXPECT_EQ(get_error_code(overwrite_stripe_in_full_cluster()), ETIME);
}

// Overwrites a file that leaves no disk any weight. Returns the bytes that the disks then store.
uint64_t count_bytes_after_overwrite() {
  SimulatedCluster cluster(make_small_disk_options(6, /*has_stripes=*/true));
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  EXPECT_TRUE(save_batches(file, 0, 64));
  cluster.run_for(10s);
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    // The reserve, and 2 margins of a tenth of the capacity, less a little.
    SimulatedDisk& disk = cluster.get_disk(index);
    const uint64_t taken_bytes = kDiskBytes - cluster.get_store(index).get_space().available_bytes;
    disk.set_capacity(taken_bytes * 1000 / 801);
  }
  cluster.run_for(5s);
  for (const auto& member : cluster.get_map().stripe_sets.at(0).members()) {
    EXPECT_EQ(member.weight(), 0);
  }
  EXPECT_TRUE(save_batches(file, 0, 8));
  cluster.run_for(15s);
  uint64_t byte_count = 0;
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    byte_count += cluster.get_store(index).get_space().stored_bytes;
  }
  return byte_count;
}

TEST(FullClusterTest, OverwriteReplacesStripesByStripes) {
  const uint64_t byte_count = count_bytes_after_overwrite();
  const DisabledRule rule("S7.full");
  EXPECT_GT(count_bytes_after_overwrite(), byte_count + 2 * kBatchBytes);
}

// Other writers renew `is_reclaiming` for as long as they overwrite, and may take all freed space.
Status sync_during_endless_collection() {
  SimulatedCluster cluster(make_small_disk_options(6, /*has_stripes=*/true));
  SEAMFS_RETURN_IF_ERROR(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  cluster.add_message_observer([](const MessageView& message) {
    for (const auto& progress : message.header.manager_request().stripe_report().repairs()) {
      // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
      const_cast<wire::RepairProgress&>(progress).set_is_reclaiming(true);
    }
  });
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    cluster.get_disk(index).set_capacity(6 * kMiB);
  }
  cluster.run_for(10s);
  EXPECT_TRUE(cluster.get_map().stripe_sets.at(0).is_reclaiming());
  SEAMFS_RETURN_IF_ERROR(write_range(file, get_batch_range(0)));
  return file.start_sync().wait_for_result(50s);
}

TEST(FullClusterTest, WriterThatGetsNoneOfTheCollectedSpaceFails) {
  EXPECT_EQ(get_error_code(sync_during_endless_collection()), ENOSPC);
  const DisabledRule rule("C7.churn");
  EXPECT_EQ(get_error_code(sync_during_endless_collection()), ETIME);
}

TEST(FullDiskTest, DiskThatAnotherUserFillsStopsNoStripedWriter) {
  SimulatedCluster cluster(make_small_disk_options(6, true));
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile file(cluster, 0, "survey");
  ASSERT_OK(save_batches(file, 0, 6));
  cluster.get_disk(2).set_capacity(cluster.get_disk(2).get_used_bytes());
  for (uint64_t index = 6; index < 12; ++index) {
    ASSERT_OK(save_range(file, {index * kMiB, index * kMiB + kRecordBytes}));
  }
  ASSERT_OK(save_batches(file, 6, 100));
  cluster.run_for(10s);
  for (const auto& [id, group] : cluster.get_map().groups) {
    EXPECT_EQ(std::ranges::count(group.targets(), 2), 0) << "group=" << id;
  }
  ASSERT_OK(verify_range(file, {0, 100 * kBatchBytes}));
}

TEST(FullDiskTest, RepairRewritesStripesIfTheOnlyDestinationIsFull) {
  for (const size_t server_count : {5, 6}) {
    SimulatedCluster cluster(make_small_disk_options(server_count, true));
    ASSERT_OK(cluster.connect_clients());
    ScriptedFile file(cluster, 0, "survey");
    cluster.get_disk(2).set_capacity(cluster.get_disk(2).get_used_bytes());
    cluster.run_for(10s);
    ASSERT_OK(save_batches(file, 0, 10));
    cluster.stop_server(1);
    cluster.run_for(10s);
    EXPECT_TRUE(cluster.wait_for_full_replication(60s)) << "server_count=" << server_count;
    ASSERT_OK(cluster.connect_client(0));
    ScriptedFile reader(cluster, 0, "survey");
    ASSERT_OK(verify_range(reader, {0, 10 * kBatchBytes}));
  }
}

}  // namespace
}  // namespace seamfs::simulation::small_disks
