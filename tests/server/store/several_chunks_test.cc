#include <gtest/gtest.h>

#include <set>

#include "server/store/simulated_store.h"

namespace seamfs {
namespace {

constexpr InodeId kInode = 7;
constexpr uint64_t kChunkCount = 60;
constexpr uint64_t kStoredLayout = 12345;

Mutation make_reference_write(uint64_t sequence) {
  Mutation write{.version = {1, sequence}, .inode = kInode, .stored_layout = kStoredLayout};
  for (uint64_t index = 0; index < kChunkCount; ++index) {
    write.extents.push_back(
        {index * kChunkBytes, {}, 0, {.stripe = sequence, .stored_bytes = 9, .length = 9}});
  }
  write.writers.assign(kChunkCount, 1);
  return write;
}

TEST(SeveralChunksTest, CrashKeepsAllChunksOfAMutationOrNone) {
  std::set<Version> recovered_versions;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedDiskOptions options{.write_bytes_per_second = 2 * kMiB};
    options.store.frame_bytes = kKiB;  // Less than the records of one mutation.
    SimulatedStore fixture(seed, options);
    ASSERT_TRUE(fixture.restart());
    ASSERT_TRUE(fixture.append_durably(make_reference_write(1)));
    fixture.node->get_runtime().run_exclusive([&] {
      for (uint64_t sequence = 2; sequence <= 50; ++sequence) {
        fixture.store->append(make_reference_write(sequence), [] {});
      }
    });
    fixture.simulation.run_for(std::chrono::microseconds(seed * seed * seed));
    ASSERT_TRUE(fixture.restart());

    const Version version = fixture.store->get_group_version(0);
    recovered_versions.insert(version);
    for (uint64_t index = 0; index < kChunkCount; ++index) {
      const auto chunk = fixture.read_chunk({0, kInode, index});
      ASSERT_TRUE(chunk);
      ASSERT_EQ(chunk->version, version);
      ASSERT_EQ(chunk->extents.at(0).reference.stripe, version.sequence);
    }
    fixture.node->get_runtime().run_exclusive(
        [&] { EXPECT_EQ(fixture.store->get_file_state(0, kInode).stored_layout, kStoredLayout); });
  }
  EXPECT_GT(recovered_versions.size(), 2);  // Some crashes were among the frames.
}

TEST(SeveralChunksTest, LayoutOutlivesTheLastChunk) {
  SimulatedStore fixture;
  ASSERT_TRUE(fixture.restart());
  ASSERT_TRUE(fixture.append_durably(make_reference_write(1)));
  ASSERT_TRUE(fixture.append_durably(
      {.kind = Mutation::Kind::kTruncate, .version = {1, 2}, .inode = kInode}));
  fixture.node->get_runtime().run_exclusive(
      [&] { EXPECT_EQ(fixture.store->get_file_state(0, kInode).stored_layout, kStoredLayout); });
}

}  // namespace
}  // namespace seamfs
