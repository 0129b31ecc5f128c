// Reads beside a partitioned writer while no manager runs (P6), and the return of a manager.

#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

constexpr ByteRange kRecord{0, 1000};

// Stops the managers, and partitions client 0 from the primary and `backup_count` backups.
// Returns false if client 1 reads the bytes that client 0 has overwritten.
bool is_write_visible_without_managers(SimulatedCluster& cluster, size_t backup_count) {
  EXPECT_TRUE(cluster.connect_clients());
  ScriptedFile writer(cluster, 0, "survey");
  ScriptedFile reader(cluster, 1, "survey");
  EXPECT_TRUE(save_range(reader, kRecord, 1));
  EXPECT_TRUE(write_range(writer, kRecord, 2));
  const wire::Group group = reader.get_group(0);
  for (const TargetId member : group.targets()) {
    if (member != group.primary()) {
      if (backup_count == 0) continue;
      --backup_count;
    }
    cluster.get_fabric().partition_nodes(get_client_name(0),
                                         get_server_name(get_server_id(member)));
  }
  for (size_t index = 0; index < kManagerCount; ++index) cluster.stop_manager(index);
  const auto read = reader.start_read(kRecord);
  cluster.run_for(60s);
  cluster.get_fabric().heal_partitions();
  const auto bytes = read.wait_for_result();
  EXPECT_TRUE(bytes == make_bytes(kRecord, 1) || bytes == make_bytes(kRecord, 2));
  EXPECT_TRUE(writer.sync());
  EXPECT_TRUE(verify_range(reader, kRecord, 2));
  return bytes == make_bytes(kRecord, 2);
}

TEST(AbsentManagerTest, ReadSeesAWriterThatMissesAServer) {
  SimulatedCluster cluster({.client_count = 2});
  EXPECT_TRUE(is_write_visible_without_managers(cluster, /*backup_count=*/0));
}

TEST(AbsentManagerTest, ReadSeesAWriterThatMissesAWholeGroup) {
  SimulatedCluster cluster({.server_count = 6, .client_count = 2, .manager = {.group_count = 1}});
  EXPECT_TRUE(is_write_visible_without_managers(cluster, /*backup_count=*/2));
}

TEST(AbsentManagerTest, NodesFindAStandbyThatLeadsAfterAPowerLoss) {
  SimulatedCluster cluster({.client_count = 1});
  ASSERT_TRUE(cluster.connect_clients());
  const size_t standby = (cluster.find_leader().value() + 1) % kManagerCount;
  cluster.get_fabric().partition_nodes(get_manager_name(standby), "metadata");
  for (size_t index = 0; index < kManagerCount; ++index) {
    if (index != standby) cluster.stop_manager(index);
  }
  cluster.run_for(1s);  // Every node connects to the standby.
  cluster.stop_manager(standby, StopMode::kPowerLoss);
  cluster.get_fabric().heal_partitions();
  cluster.start_manager(standby);

  const Duration start_time = cluster.get_time();
  ScriptedFile file(cluster, 0, "survey");
  EXPECT_TRUE(save_range(file, kRecord, 1));
  EXPECT_LT(cluster.get_time() - start_time, 3s);
}

}  // namespace
}  // namespace seamfs::simulation
