#include "scenarios/scenario.h"

namespace seamfs::simulation {
namespace {

using DamagedLogTest = ScenarioFixture;

TEST_F(DamagedLogTest, ServerWithDamagedFrameHeaderIsRefilledUnderNewIdentity) {
  SimulatedDisk& disk = cluster.get_disk(0);
  const auto old_index_rows = disk.get_image().index_rows;
  for (uint64_t index = 0; index < 3; ++index) {
    ASSERT_OK(save_range(file_a, get_record_range(index)));
  }
  cluster.stop_server(0);
  DiskImage image = disk.get_image();
  image.index_rows = old_index_rows;  // Replay skips the frames that a checkpoint covers.
  SegmentImage& segment = image.segments.begin()->second;
  const auto payload = std::ranges::find_if(
      segment.get_pieces(), [](const auto& entry) { return entry.second.is_payload; });
  ASSERT_NE(payload, segment.get_pieces().end());
  segment.invert_byte(payload->first - 1);  // The header precedes the payload.
  disk.restore_image(image);

  cluster.start_server(0);
  cluster.run_for(5s);
  ASSERT_TRUE(cluster.wait_for_full_replication());
  EXPECT_NE(disk.get_disk_id(), image.disk_id);
  EXPECT_EQ(cluster.get_map().targets.at(0).disk_id(), disk.get_disk_id());
  EXPECT_FALSE(disk.get_image().preserved_segments.empty());
  EXPECT_EQ(cluster.get_store(0).get_statistics().stored_bytes, 3 * kRecordBytes);
  ASSERT_OK(verify_range(file_b, {0, 3 * kRecordBytes}));
}

}  // namespace
}  // namespace seamfs::simulation
