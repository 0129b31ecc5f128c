#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "server/store/log/log_format.h"
#include "server/store/simulated_store.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr InodeId kInode = 2;
constexpr size_t kRecordBytes = 20'000;

class LogStoreFaultTest : public testing::Test, protected SimulatedStore {
 protected:
  void SetUp() override { ASSERT_TRUE(restart()); }

  static Mutation make_record(uint64_t chunk_index, InodeId inode = kInode) {
    return make_write(0, inode, chunk_index * kChunkBytes,
                      generate_bytes(chunk_index, kRecordBytes));
  }

  void write_records(uint64_t record_count, InodeId inode = kInode) {
    for (uint64_t index = 0; index < record_count; ++index) {
      ASSERT_TRUE(append_durably(make_record(index, inode)));
    }
  }

  bool has_record(uint64_t chunk_index, InodeId inode = kInode) {
    const Result<ChunkData> data = read_chunk({0, inode, chunk_index});
    return data && concatenate_extents(*data) == generate_bytes(chunk_index, kRecordBytes);
  }

  // Returns the offset of a frame of the first write_records() in the first segment.
  static uint64_t get_frame_offset(uint64_t frame_index) {
    return frame_index * round_up(kRecordBytes + 100, 512);
  }

  void restart_with_loss() {
    const DiskImage image = disk.get_image();
    ASSERT_TRUE(restart());
    EXPECT_NE(disk.get_disk_id(), image.disk_id);
    EXPECT_EQ(disk.get_image().preserved_segments.size(), image.segments.size());
  }

  void remove_first_segment() {
    crash();
    DiskImage image = disk.get_image();
    image.segments.erase(image.segments.begin());
    disk.restore_image(std::move(image));
  }

  void damage_first_segment(uint64_t offset) {
    crash();
    DiskImage image = disk.get_image();
    image.segments.begin()->second.invert_byte(offset);
    disk.restore_image(std::move(image));
  }
};

TEST_F(LogStoreFaultTest, ReportsLossAndPreservesLogAfterDamagedHeader) {
  write_records(3);
  damage_first_segment(get_frame_offset(1) + 20);
  ASSERT_NO_FATAL_FAILURE(restart_with_loss());
  EXPECT_TRUE(has_record(0));
  EXPECT_EQ(store->list_chunks({0, kInode, 0}, 10).size(), 1);

  const DiskId disk_id = disk.get_disk_id();
  write_records(3);
  ASSERT_TRUE(restart());
  EXPECT_EQ(disk.get_disk_id(), disk_id);
  EXPECT_TRUE(has_record(2));
}

TEST_F(LogStoreFaultTest, ReportsLossAfterDamagedRecordOfIdleLog) {
  write_records(1);
  simulation.run_for(100ms);
  damage_first_segment(sizeof(store::FrameHeader) + kRecordBytes + 2);
  restart_with_loss();
}

TEST_F(LogStoreFaultTest, UnreadableSectorCostsOnlyItsOwnExtent) {
  for (uint64_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(append_durably(
        make_write(0, kInode, index * kRecordBytes, generate_bytes(index, kRecordBytes))));
  }
  disk.add_unreadable_byte(disk.get_image().segments.begin()->first,
                           get_frame_offset(1) + kRecordBytes / 2);
  std::optional<Result<ChunkData>> data;
  store->read_intact_parts({0, kInode, 0}, [&](Result<ChunkData> result) { data = result; });
  ASSERT_TRUE(simulation.run_until([&] { return data.has_value(); }));
  EXPECT_EQ((*data)->corrupt_ranges, RangeSet({kRecordBytes, 2 * kRecordBytes}));
  EXPECT_EQ(count_bytes((*data)->extents), 2 * kRecordBytes);
  EXPECT_THAT(corrupt_chunks, ElementsAre(ChunkId{0, kInode, 0}));
}

TEST_F(LogStoreFaultTest, StartsWithoutLossIfUnreadableSectorsHoldNoFrameMetadata) {
  write_records(3);
  crash();
  const DiskImage image = disk.get_image();
  disk.add_unreadable_byte(image.segments.rbegin()->first, 100'000);
  disk.add_unreadable_byte(image.segments.begin()->first, get_frame_offset(5));
  disk.add_unreadable_byte(image.segments.begin()->first, get_frame_offset(1) + kRecordBytes / 2);
  ASSERT_TRUE(restart());
  EXPECT_EQ(disk.get_disk_id(), image.disk_id);
  EXPECT_TRUE(has_record(0));
  EXPECT_EQ(read_chunk({0, kInode, 1}).error().code, EBADMSG);
  EXPECT_TRUE(has_record(2));
}

TEST_F(LogStoreFaultTest, ReportsLossIfTheLastFrameHasAnUnreadableHeader) {
  write_records(3);
  disk.add_unreadable_byte(disk.get_image().segments.begin()->first, get_frame_offset(2));
  ASSERT_NO_FATAL_FAILURE(restart_with_loss());
  EXPECT_TRUE(has_record(1));
}

TEST_F(LogStoreFaultTest, ReportsLossIfTheLastFrameHasAnUnreadablePayload) {
  write_records(3);
  disk.add_unreadable_byte(disk.get_image().segments.begin()->first,
                           get_frame_offset(2) + kRecordBytes / 2);
  restart_with_loss();
}

TEST_F(LogStoreFaultTest, ReportsLossIfTheSegmentAfterTheLastFrameBeginsUnreadable) {
  write_records(3);
  disk.add_unreadable_byte(disk.get_image().segments.begin()->first + 1, 0);
  restart_with_loss();
}

TEST_F(LogStoreFaultTest, KeepsItsIdentityIfAWholeSegmentIsUnreadable) {
  write_records(3);
  const DiskImage image = disk.get_image();
  const auto& [id, segment] = *image.segments.begin();
  for (uint64_t offset = 0; offset < segment.get_size(); offset += 512) {
    disk.add_unreadable_byte(id, offset);
  }
  EXPECT_FALSE(restart());
  EXPECT_EQ(disk.get_disk_id(), image.disk_id);
}

TEST_F(LogStoreFaultTest, KeepsItsIdentityIfADiskFailureEndsDuringReplay) {
  write_records(3);
  const DiskImage image = disk.get_image();
  for (Duration outage = 2ms; outage < 200ms; outage += 2ms) {
    disk.restore_image(image);
    disk.set_failed(true);
    simulation.schedule(outage, [this] { disk.set_failed(false); });
    std::ignore = restart();
    simulation.run_for(outage);
    ASSERT_EQ(disk.get_disk_id(), image.disk_id) << "outage_ms=" << outage / 1ms;
  }
}

TEST_F(LogStoreFaultTest, ReportsLossOfMissingTailSegment) {
  write_records(3);
  simulation.run_for(100ms);
  remove_first_segment();
  restart_with_loss();
}

TEST_F(LogStoreFaultTest, ReportsLossOfAllSegmentsIfReplayBeginsAtASegmentBoundary) {
  write_records(3);
  ASSERT_TRUE(restart());
  write_records(4);
  while (!disk.get_image().segments.empty()) remove_first_segment();
  restart_with_loss();
}

TEST_F(LogStoreFaultTest, ReportsAHungSegmentReadWhileOthersComplete) {
  write_records(2);
  disk.hang_next_segment_read();
  store->read_from_disk({0, kInode, 0}, kWholeFile, [](auto) {});
  for (int index = 0; index < 60; ++index) {
    simulation.run_for(100ms);
    store->read_from_disk({0, kInode, 1}, kWholeFile, [](auto) {});
  }
  EXPECT_GT(store->get_statistics().oldest_pending_age, 5s);
}

TEST_F(LogStoreFaultTest, ReportsAHungIndexReadWhileOthersComplete) {
  write_records(1);
  ASSERT_TRUE(restart());
  simulation.run_for(1s);
  disk.hang_next_index_read();
  for (InodeId inode = 100; inode < 6000; ++inode) {
    std::ignore = store->can_query([&] { std::ignore = store->list_files(0, inode, 1); });
    simulation.run_for(1ms);
  }
  EXPECT_GT(store->get_statistics().oldest_pending_age, 5s);
}

TEST_F(LogStoreFaultTest, ReadThatPrecedesADeletionReturnsTheBytes) {
  write_records(1);
  write_records(1, kInode + 1);
  disk.set_hung(true);
  // A deletion is in progress, and index misses keep the group's operations queued.
  store->delete_files(RangeSet({kInode + 1, kInode + 2}));
  for (InodeId inode = 100; inode < 1000; ++inode)
    store->read({0, inode, 0}, kWholeFile, [](auto) {});
  std::optional<Result<ChunkData>> data;
  store->read({0, kInode, 0}, kWholeFile,
              [&](Result<ChunkData> result) { data = std::move(result); });
  store->delete_files(RangeSet({kInode, kInode + 1}));
  disk.set_hung(false);
  ASSERT_TRUE(simulation.run_until([&] { return data.has_value(); }));
  EXPECT_TRUE(concatenate_extents(data->value()) == generate_bytes(0, kRecordBytes));
}

TEST_F(LogStoreFaultTest, ReportsChunksOfMissingSegmentUntilTheyAreRepaired) {
  write_records(40);
  simulation.run_for(3s);
  remove_first_segment();
  const DiskId disk_id = disk.get_disk_id();
  ASSERT_TRUE(restart());
  EXPECT_EQ(disk.get_disk_id(), disk_id);
  EXPECT_EQ(store->get_statistics().damaged_segment_count, 1);
  simulation.run_for(3s);
  corrupt_chunks.clear();
  simulation.run_for(3s);
  EXPECT_EQ(store->get_statistics().damaged_segment_count, 1);

  for (const ChunkId chunk : std::vector(corrupt_chunks)) {
    Mutation repair = make_record(chunk.index);
    repair.kind = Mutation::Kind::kReplaceChunk;
    ASSERT_TRUE(append_durably(repair));
  }
  simulation.run_for(3s);
  EXPECT_EQ(store->get_statistics().damaged_segment_count, 0);
  for (uint64_t index = 0; index < 40; ++index) EXPECT_TRUE(has_record(index)) << index;
}

TEST_F(LogStoreFaultTest, ReplaysPastCorruptPayloadAndRepairsIt) {
  write_records(3);
  damage_first_segment(get_frame_offset(1) + 1000);
  ASSERT_TRUE(restart());
  EXPECT_TRUE(has_record(0));
  EXPECT_TRUE(has_record(2));
  EXPECT_EQ(read_chunk({0, kInode, 1}).error().code, EBADMSG);
  EXPECT_THAT(corrupt_chunks, ElementsAre(ChunkId{0, kInode, 1}));

  Mutation repair = make_record(1);
  repair.kind = Mutation::Kind::kReplaceChunk;
  ASSERT_TRUE(append_durably(repair));
  EXPECT_TRUE(has_record(1));
}

TEST_F(LogStoreFaultTest, DetectsIndexOlderThanLog) {
  const auto old_rows = disk.get_image().index_rows;
  ASSERT_TRUE(restart());
  write_records(2);
  crash();
  DiskImage image = disk.get_image();
  image.index_rows = old_rows;
  disk.restore_image(std::move(image));
  restart_with_loss();
}

TEST_F(LogStoreFaultTest, IgnoresPayloadThatImitatesFrame) {
  // Has the right address and checksums, and claims that many frames were durable.
  const store::FrameHeader header{.address = store::make_address(1, 512),
                                  .durable_sequence = UINT64_MAX};
  std::vector<std::byte> payload(512 - sizeof(header));
  for (const Buffer& buffer : store::encode_frame(header, {}, "", 512)) {
    std::ranges::copy(buffer.get_bytes(), std::back_inserter(payload));
  }
  ASSERT_TRUE(append_durably(make_write(0, kInode, 0, payload)));
  damage_first_segment(0);
  ASSERT_TRUE(restart());
  EXPECT_TRUE(store->list_groups().empty());
}

TEST_F(LogStoreFaultTest, ScrubFindsCorruptionBehindCache) {
  Mutation mutation = make_record(4);
  mutation.is_cached = true;
  ASSERT_TRUE(append_durably(mutation));
  ASSERT_TRUE(disk.corrupt_payload());
  EXPECT_TRUE(has_record(4));
  ASSERT_TRUE(simulation.run_until([&] { return !corrupt_chunks.empty(); }));
  EXPECT_THAT(corrupt_chunks, ElementsAre(ChunkId{0, kInode, 4}));
}

TEST_F(LogStoreFaultTest, MergesReadsOfNeighboringChunksAndFailsOnlyTheCorruptOne) {
  write_records(3);
  damage_first_segment(get_frame_offset(1) + kRecordBytes / 2);
  ASSERT_TRUE(restart());
  simulation.run_for(200ms);  // The allocation of the spare segments counts as operations too.
  const uint64_t initial_operation_count = disk.get_operation_count();
  std::map<uint64_t, Result<ChunkData>> results;
  for (const uint64_t index : {1, 2, 0}) {
    store->read({0, kInode, index}, kWholeFile,
                [&, index](Result<ChunkData> data) { results.emplace(index, std::move(data)); });
  }
  ASSERT_TRUE(simulation.run_until([&] { return results.size() == 3; }));
  EXPECT_EQ(disk.get_operation_count() - initial_operation_count, 1);
  EXPECT_EQ(concatenate_extents(results.at(0).value()), generate_bytes(0, kRecordBytes));
  EXPECT_FALSE(results.at(1));
  EXPECT_EQ(concatenate_extents(results.at(2).value()), generate_bytes(2, kRecordBytes));
}

TEST_F(LogStoreFaultTest, CompactionDoesNotLegitimizeCorruptBytes) {
  write_records(2);
  write_records(40, kInode + 1);
  simulation.run_for(3s);
  damage_first_segment(1000);
  ASSERT_TRUE(restart());
  store->delete_files(RangeSet({kInode + 1, kInode + 2}));
  ASSERT_TRUE(simulation.run_until([&] { return store->get_statistics().compacted_bytes > 0; }));
  simulation.run_for(5s);
  EXPECT_THAT(corrupt_chunks, testing::Contains(ChunkId{0, kInode, 0}));
  EXPECT_EQ(store->get_statistics().compacted_bytes, kRecordBytes);
  EXPECT_EQ(read_chunk({0, kInode, 0}).error().code, EBADMSG);
  EXPECT_TRUE(has_record(1));
}

TEST_F(LogStoreFaultTest, ExtentKeepsItsVersionAcrossCompactionAndRestart) {
  constexpr Version kOldVersion{7, (uint64_t{3} << 32) + 5};
  constexpr Version kNewVersion{8, 1};
  Mutation record = make_record(0);
  record.version = kOldVersion;
  Mutation overwrite = make_write(0, kInode, 100, generate_bytes(1, 100));
  overwrite.version = kNewVersion;
  ASSERT_TRUE(append_durably(record) && append_durably(overwrite));
  write_records(40, kInode + 1);
  store->delete_files(RangeSet({kInode + 1, kInode + 2}));
  simulation.run_for(10s);
  ASSERT_EQ(store->get_statistics().compacted_bytes, kRecordBytes);
  ASSERT_TRUE(restart());
  std::vector<Version> versions;
  store->read_intact_parts({0, kInode, 0}, [&](const Result<ChunkData>& data) {
    for (const ExtentVersion& extent : data->extent_versions) versions.push_back(extent.version);
  });
  simulation.run_for(1s);
  EXPECT_THAT(versions, ElementsAre(kOldVersion, kNewVersion, kOldVersion));
}

TEST_F(LogStoreFaultTest, CompactionBoundsSpaceOfOverwrittenData) {
  for (uint64_t index = 0; index < 40; ++index) {
    ASSERT_TRUE(append_durably(make_record(index)));
    write_records(10, kInode + 1);
  }
  simulation.run_for(10s);
  const uint64_t stored_bytes = store->get_statistics().stored_bytes;
  EXPECT_EQ(stored_bytes, 50 * kRecordBytes);
  EXPECT_LE(disk.get_used_bytes(),
            2 * stored_bytes + 3 * get_simulated_store_options().segment_bytes);
  ASSERT_TRUE(restart());
  for (uint64_t index = 0; index < 40; ++index) EXPECT_TRUE(has_record(index)) << index;
}

TEST_F(LogStoreFaultTest, FilesOfOtherProgramsCauseNoCompaction) {
  SimulatedStore subject(1, {.capacity_bytes = 100 * kMiB, .foreign_bytes = kGiB});
  ASSERT_TRUE(subject.restart());
  for (uint64_t index = 0; index < 100; ++index) {
    ASSERT_TRUE(subject.append_durably(make_record(index, index % 3 == 0 ? kInode : kInode + 1)));
  }
  subject.store->delete_files(RangeSet({kInode, kInode + 1}));
  subject.simulation.run_for(10s);
  EXPECT_EQ(subject.store->get_statistics().compacted_bytes, 0);
}

TEST_F(LogStoreFaultTest, FailedWriteIsFinal) {
  write_records(1);
  disk.set_failed(true);
  EXPECT_FALSE(append_durably(make_record(1)));
  disk.set_failed(false);
  EXPECT_FALSE(append_durably(make_record(2)));
  EXPECT_EQ(failures.size(), 1);
}

TEST_F(LogStoreFaultTest, CountsLatencyAndBusyTimeOfOverlappingWrites) {
  simulation.run_for(1s);
  disk.set_hung(true);
  for (uint64_t index = 0; index < 2; ++index) {
    store->append(make_record(index), {});
    simulation.run_for(1s);
  }
  disk.set_hung(false);
  ASSERT_TRUE(simulation.run_until([&] { return store->get_statistics().pending_bytes == 0; }));
  const DiskWriteStatistics writes = store->get_statistics().disk_writes;
  EXPECT_EQ(writes.write_count, 2);
  EXPECT_EQ(writes.byte_count, get_frame_offset(2));
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(writes.latency_sum), 3s);
  EXPECT_EQ(std::chrono::round<std::chrono::seconds>(writes.busy_time), 2s);
}

TEST_F(LogStoreFaultTest, ReportsAgeOfHungWrite) {
  disk.set_hung(true);
  EXPECT_FALSE(append_durably(make_record(0)));
  EXPECT_GE(store->get_statistics().oldest_pending_age, 1s);
  EXPECT_TRUE(has_record(0));
  disk.set_hung(false);
  simulation.run_for(1s);
  EXPECT_EQ(store->get_statistics().oldest_pending_age, 0s);
}

TEST_F(LogStoreFaultTest, DeletionUnblocksLogOnFileSystemFilledByAnotherUser) {
  write_records(100);
  simulation.run_for(3s);
  disk.set_capacity(disk.get_used_bytes());
  EXPECT_FALSE(store->has_space(0));
  for (uint64_t index = 0; index < 60; ++index) store->append(make_record(index, kInode + 1), {});
  EXPECT_FALSE(append_durably(make_record(60, kInode + 1)));
  EXPECT_TRUE(has_record(7));

  store->delete_files(RangeSet({kInode, kInode + 1}));
  EXPECT_TRUE(append_durably(make_record(61, kInode + 1)));
  ASSERT_TRUE(restart());
  for (uint64_t index = 0; index < 62; ++index) EXPECT_TRUE(has_record(index, kInode + 1)) << index;
}

TEST_F(LogStoreFaultTest, FullDiskKeepsDeadSegmentsThatReplayNeeds) {
  SimulatedDiskOptions options;
  options.store.checkpoint_bytes = kGiB;
  options.store.checkpoint_change_count = 100'000;
  options.store.checkpoint_interval = 1h;
  SimulatedStore subject(1, options);
  ASSERT_TRUE(subject.restart());
  ASSERT_TRUE(subject.append_durably(
      {.kind = Mutation::Kind::kSetGroupMetadata, .group_metadata = "state"}));
  for (uint64_t index = 0; index < 50; ++index)
    ASSERT_TRUE(subject.append_durably(make_record(index)));
  subject.disk.set_capacity(subject.disk.get_used_bytes());
  for (uint64_t index = 0; index < 60; ++index)
    subject.store->append(make_record(index, kInode + 1), {});
  subject.simulation.run_for(1s);
  subject.store->delete_files(RangeSet({kInode, kInode + 1}));
  const size_t segment_count = subject.disk.get_image().segments.size();
  EXPECT_FALSE(subject.simulation.run_until(
      [&] { return subject.disk.get_image().segments.size() < segment_count; }, 5s));
  ASSERT_TRUE(subject.restart());
  EXPECT_EQ(subject.store->get_group_metadata(0), "state");
}

TEST_F(LogStoreFaultTest, TruncatesAndDeletesManyChunksAcrossCrash) {
  const std::vector<std::byte> bytes = generate_bytes(0, 10);
  for (uint64_t index = 0; index < 1000; ++index) {
    store->append(make_write(0, kInode, index * kChunkBytes, bytes), {});
  }
  ASSERT_TRUE(append_durably(
      {.kind = Mutation::Kind::kTruncate, .inode = kInode, .truncate_size = 400 * kChunkBytes}));
  EXPECT_EQ(store->list_chunks({0, kInode, 0}, 1000).size(), 400);
  EXPECT_GT(store->get_statistics().stored_bytes, 400 * bytes.size());  // It is incremental.
  ASSERT_TRUE(append_durably(make_write(0, kInode, 999 * kChunkBytes + 50, bytes)));
  ASSERT_TRUE(restart());
  EXPECT_EQ(store->list_chunks({0, kInode, 0}, 1000).size(), 401);
  EXPECT_EQ(concatenate_extents(read_chunk({0, kInode, 999}).value()), bytes);
  simulation.run_for(2s);
  EXPECT_EQ(store->get_statistics().stored_bytes, 401 * bytes.size());
  ASSERT_TRUE(append_durably({.kind = Mutation::Kind::kTruncate, .inode = kInode}));
  ASSERT_TRUE(append_durably(make_record(399)));
  simulation.run_for(100ms);
  EXPECT_GT(store->get_statistics().stored_bytes, kRecordBytes);  // The deletion is incremental.
  ASSERT_TRUE(restart());
  EXPECT_EQ(store->list_chunks({0, kInode, 0}, 10).size(), 1);
  simulation.run_for(1s);
  EXPECT_EQ(store->get_statistics().stored_bytes, kRecordBytes);
  EXPECT_TRUE(has_record(399));
}

TEST_F(LogStoreFaultTest, PersistsSeenRevisionWithoutMutation) {
  store->raise_seen_revision(9);
  simulation.run_for(200ms);
  ASSERT_TRUE(restart());
  EXPECT_EQ(store->get_seen_revision(), 9);
}

}  // namespace
}  // namespace seamfs
