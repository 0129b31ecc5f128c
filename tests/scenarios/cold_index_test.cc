#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

// No index row is ever cached, so that every path has to wait for the disk.
TEST(ColdIndexTest, NoRequestReadsIndexUnderRuntimeLock) {
  ClusterOptions options{.client_count = 2};
  options.disk.index_miss_percent = 100;
  options.disk.store.row_cache_bytes = 0;
  SimulatedCluster cluster(options);
  ASSERT_OK(cluster.connect_clients());
  ScriptedFile writer(cluster, 0, "survey");
  ScriptedFile reader(cluster, 1, "survey");
  constexpr uint64_t kRecordCount = 120;
  for (uint64_t index = 0; index < kRecordCount; ++index) {
    ASSERT_OK(save_range(writer, get_record_range(index)));
    if (index == 40) cluster.stop_server(0);
    if (index == 80) cluster.start_server(0);
  }
  ASSERT_TRUE(cluster.wait_for_full_replication());
  ASSERT_OK(writer.truncate(kRecordCount / 2 * kRecordBytes));
  EXPECT_EQ(reader.get_size(), kRecordCount / 2 * kRecordBytes);
  for (uint64_t index = 0; index < kRecordCount / 2; ++index) {
    ASSERT_OK(verify_range(reader, get_record_range(index)));
  }
  cluster.run_for(30s);  // For compaction and a scrub.
  for (TargetId target = 0; target < cluster.get_server_count(); ++target) {
    EXPECT_EQ(cluster.get_disk(target).get_blocking_read_count(), 0) << target;
  }
}

}  // namespace
}  // namespace seamfs::simulation
