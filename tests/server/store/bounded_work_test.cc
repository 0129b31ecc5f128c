#include <gtest/gtest.h>

#include "server/store/simulated_store.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

constexpr InodeId kInode = 2;
constexpr ChunkId kChunk{0, kInode, 0};

// A chunk in which every other 4 bytes are overwritten.
class FragmentedChunkTest : public testing::Test, protected SimulatedStore {
 protected:
  void SetUp() override {
    ASSERT_TRUE(restart());
    ASSERT_TRUE(append_durably(make_write(0, kInode, 0, expected_)));
    Mutation overwrite{.inode = kInode};
    for (size_t offset = 0; offset < expected_.size(); offset += 8) {
      const auto sample = std::span(expected_).subspan(offset, 4);
      std::ranges::fill(sample, std::byte{0xff});
      overwrite.extents.push_back(copy_to_extents(offset, sample).front());
      overwrite.writers.push_back(1);
    }
    ASSERT_TRUE(append_durably(std::move(overwrite)));
    ASSERT_TRUE(restart());
  }

  std::vector<std::byte> expected_ = generate_bytes(1, 256 * kKiB);
};

TEST_F(FragmentedChunkTest, SmallWriteChangesSmallPartOfIndex) {
  const auto old_rows = disk.get_image().index_rows;
  ASSERT_TRUE(append_durably(make_write(0, kInode, 100'001, generate_bytes(2, 2))));
  simulation.run_for(5s);
  uint64_t index_bytes = 0;
  uint64_t changed_bytes = 0;
  for (const auto& [key, value] : disk.get_image().index_rows) {
    index_bytes += value.size();
    if (!old_rows.contains(key) || old_rows.at(key) != value) changed_bytes += value.size();
  }
  EXPECT_GT(changed_bytes, 0);
  EXPECT_LT(changed_bytes, index_bytes / 10);
}

TEST_F(FragmentedChunkTest, IsNotCompactedBecauseItsCopyWouldBeLarger) {
  simulation.run_for(10s);
  EXPECT_EQ(store->get_statistics().compacted_bytes, 0);
}

TEST_F(FragmentedChunkTest, ReadJoinsExtentsAndDelaysOnlyOtherFragmentedReads) {
  ASSERT_TRUE(append_durably(make_write(0, kInode + 1, 0, generate_bytes(2, 100))));
  std::vector<InodeId> admitted;
  std::optional<ChunkData> data;
  const auto admit_read = [&](ChunkId chunk, Task on_admitted) {
    store->load_index([&, chunk] { store->prefetch_chunk(chunk, kWholeFile); },
                      std::move(on_admitted));
  };
  admit_read(kChunk, [&] {
    store->read(kChunk, kWholeFile,
                [&](Result<ChunkData> result) { data = std::move(result.value()); });
    admit_read(kChunk, [&] { admitted.push_back(kInode); });
    admit_read({0, kInode + 1, 0}, [&] { admitted.push_back(kInode + 1); });
  });
  simulation.run_for(1s);
  EXPECT_EQ(admitted, std::vector{kInode + 1});
  ASSERT_TRUE(simulation.run_until([&] { return data && admitted.size() == 2; }));
  EXPECT_TRUE(concatenate_extents(*data) == expected_);
  EXPECT_EQ(data->extents.size(),
            expected_.size() / 4 / get_simulated_store_options().step_extent_count);
}

TEST_F(FragmentedChunkTest, ReadsWithoutPrefetchDoNotStarveWaitingRead) {
  const auto start_read = [&] { store->read(kChunk, kWholeFile, [](const auto& /*result*/) {}); };
  start_read();
  bool is_admitted = false;
  store->load_index([&] { store->prefetch_chunk(kChunk, kWholeFile); },
                    [&] { is_admitted = true; });
  for (int round = 0; round < 20 && !is_admitted; ++round) {
    simulation.run_for(1s);  // Less than the delay that each read causes.
    start_read();
  }
  EXPECT_TRUE(is_admitted);
}

TEST(BoundedWorkTest, DeletesGroupWithManyFilesInStepsAcrossCrash) {
  SimulatedStore subject;
  ASSERT_TRUE(subject.restart());
  const std::vector<std::byte> bytes = generate_bytes(0, 10);
  for (InodeId inode = 2; inode < 500; ++inode) {
    ASSERT_TRUE(subject.append_durably(make_write(0, inode, 0, bytes)));
  }
  subject.store->delete_group(0, {});
  ASSERT_TRUE(subject.append_durably(make_write(0, 499, 20, bytes)));
  ASSERT_TRUE(subject.restart());
  EXPECT_GT(subject.store->get_statistics().stored_bytes, 400 * bytes.size());
  EXPECT_EQ(subject.store->list_files(0, 0, 10).size(), 1);
  subject.simulation.run_for(5s);
  EXPECT_EQ(subject.store->get_statistics().stored_bytes, bytes.size());
  EXPECT_EQ(concatenate_extents(subject.read_chunk({0, 499, 0}).value()), bytes);
}

// A full disk whose segments each hold equal parts of three files.
class FullStoreTest : public testing::Test, protected SimulatedStore {
 protected:
  FullStoreTest() : SimulatedStore(1, {.capacity_bytes = 16 * kMiB}) {}

  void SetUp() override {
    ASSERT_TRUE(restart());
    for (; store->has_space(0); ++record_count_) {
      ASSERT_TRUE(append_durably(make_record(kInode + record_count_ % 3, record_count_)));
    }
  }

  static Mutation make_record(InodeId inode, uint64_t index) {
    return make_write(0, inode, index * kChunkBytes, generate_bytes(index, 10'000));
  }

  uint64_t record_count_ = 0;
};

TEST_F(FullStoreTest, StaysFullWithoutDeletion) {
  simulation.run_for(30s);
  EXPECT_FALSE(store->has_space(0));
  EXPECT_GT(store->get_statistics().stored_bytes, 12 * kMiB);
}

TEST_F(FullStoreTest, WritesWaitForCompactionAndLeaveTheReserve) {
  store->delete_files(RangeSet({kInode, kInode + 2}));
  ASSERT_TRUE(
      simulation.run_until([&] { return store->get_statistics().stored_bytes < 5 * kMiB; }));
  // These are more than the free space, including the reserve.
  const uint64_t write_count = record_count_ / 3;
  ASSERT_GT(write_count * 10'000, store->get_statistics().free_bytes);
  uint64_t durable_count = 0;
  for (uint64_t index = 0; index < write_count; ++index) {
    ASSERT_TRUE(store->has_space(0)) << index;
    store->append(make_record(kInode + 3, index), [&] { ++durable_count; });
  }
  uint64_t min_free_bytes = UINT64_MAX;
  ASSERT_TRUE(simulation.run_until([&] {
    min_free_bytes = std::min(min_free_bytes, store->get_statistics().free_bytes);
    return durable_count == write_count || !store->has_space(0);
  }));
  EXPECT_EQ(durable_count, write_count);
  EXPECT_GE(min_free_bytes, kMiB);
}

}  // namespace
}  // namespace seamfs
