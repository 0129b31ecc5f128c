#include <gtest/gtest.h>

#include "server/store/packing/block_codec.h"
#include "server/store/simulated_store.h"
#include "server/store/survey_model.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

using namespace std::chrono_literals;

constexpr InodeId kInode = 2;

// Mixes values that the codec predicts with arbitrary ones.
ExtentLocation draw_extent(simulation::Random& random, uint64_t offset) {
  const auto draw_field = [&](uint64_t max_value) {
    return random.draw_integer(0, random.choose_value<uint64_t>({0, 3, max_value}));
  };
  const uint64_t max_length = std::min(kMaxExtentBytes, kChunkBytes - offset);
  ExtentLocation extent{
      .offset = offset,
      .length =
          std::min(max_length, random.choose_value<uint64_t>({47'008, 1 + draw_field(65'535)})),
      .checksum = static_cast<uint32_t>(random.generate()),
      .writer = draw_field(UINT64_MAX - 1),
      .version = {draw_field(UINT32_MAX), draw_field(UINT64_MAX - 1)}};
  extent.skipped_bytes =
      draw_field(kMaxExtentBytes - extent.length + 3) % (kMaxExtentBytes - extent.length + 1);
  extent.stored_bytes = extent.length + extent.skipped_bytes;
  if (random.draw_boolean(0.2)) {
    extent.address = 1 + draw_field(UINT64_MAX - 1);
    extent.has_trailer = random.draw_boolean(0.5);
    return extent;
  }
  extent.stripe = draw_field(UINT64_MAX - 1);
  extent.set = draw_field(kMaxStripeSetCount - 1);
  extent.holder = draw_field(UINT32_MAX);
  extent.fragment_index = draw_field(kMaxDataCount - 1);
  extent.position = random.choose_value<uint64_t>({47'008 * draw_field(9), draw_field(900'000)});
  return extent;
}

std::vector<BlockChunk> draw_chunks(simulation::Random& random) {
  std::vector<BlockChunk> chunks(random.draw_integer(1, 30));
  uint64_t index = random.generate() >> random.draw_integer(1, 63);
  for (BlockChunk& chunk : chunks) {
    std::vector<ExtentLocation> extents;
    for (uint64_t offset = 0;
         offset < kChunkBytes && (extents.empty() || random.draw_boolean(0.95));
         offset = extents.back().get_range().end + random.choose_value<uint64_t>({0, 0, 777})) {
      extents.push_back(draw_extent(random, offset));
    }
    chunk = {index += random.choose_value<uint64_t>({1, 1, 45}),
             {.group = random.choose_value<GroupId>({7, kFirstFragmentGroup}),
              .inode = random.choose_value<InodeId>({2, UINT64_MAX - 1}),
              .version = extents.front().version,
              .extents = ExtentMap(extents)}};
  }
  return chunks;
}

TEST(BlockCodecTest, KeepsArbitraryExtentsAndSurvivesMalformedInput) {
  simulation::Random random(1);
  for (int round = 0; round < 500; ++round) {
    const std::vector<BlockChunk> chunks = draw_chunks(random);
    std::string encoded = encode_block(chunks);
    ASSERT_TRUE(is_exact_copy(decode_block(encoded).value(), chunks)) << round;
    EXPECT_FALSE(decode_block(encoded.substr(0, encoded.size() - 1)));
    encoded[random.draw_index(encoded.size() - 4)] ^= 0x40;
    const auto decoded = decode_block(encoded);
    EXPECT_FALSE(decoded && is_exact_copy(*decoded, chunks)) << round;
  }
}

class PackedStoreTest : public testing::Test {
 protected:
  static Mutation make_reference(uint64_t chunk_index, uint64_t sequence) {
    return {.version = {1, sequence},
            .inode = kInode,
            .chunk_index = chunk_index,
            .extents = {{chunk_index * kChunkBytes,
                         {},
                         0,
                         {.stripe = sequence, .stored_bytes = 9, .length = 9}}},
            .writers = {1}};
  }

  static uint64_t measure_table(const SimulatedStore& store, TableTag tag) {
    uint64_t byte_count = 0;
    for (const auto& [key, value] : store.disk.get_image().index_rows) {
      if (key.starts_with(static_cast<char>(tag))) byte_count += key.size() + value.size();
    }
    return byte_count;
  }

  void pack_rows(SimulatedStore& store) {
    store.simulation.run_for(10s);
    ASSERT_EQ(measure_table(store, TableTag::kLooseRegions), 0);
    ASSERT_TRUE(store.restart());
  }

  SimulatedStore subject;
};

TEST_F(PackedStoreTest, ColumnOfASurveyTakesUnderFiveBytesForEachReference) {
  SimulatedDiskOptions options;
  options.store.max_row_extent_count = LogStoreOptions().max_row_extent_count;
  options.store.checkpoint_change_count = LogStoreOptions().checkpoint_change_count;
  options.store.packing = {.idle_time = 1s};
  SimulatedStore store(1, options);
  ASSERT_TRUE(store.restart());
  std::map<uint64_t, std::tuple<uint32_t, StripeReference, Version>> expected;
  const SurveyModel model{.row_count = 256};
  model.generate_stripes(1, [&](const SurveyModel::Stripe& stripe) {
    for (const Mutation& commit : stripe.commits) {
      if (commit.group != 5) continue;
      for (const Extent& extent : commit.extents) {
        expected[extent.offset] = {extent.checksum, extent.reference, commit.version};
      }
      ASSERT_TRUE(store.append_durably(commit));
    }
  });
  pack_rows(store);
  EXPECT_EQ(measure_table(store, TableTag::kChunks), 0);
  EXPECT_LT(measure_table(store, TableTag::kBlockBodies), 5 * expected.size());

  decltype(expected) actual;
  for (const ChunkInfo& chunk : store.store->list_chunk_versions({5, model.inode, 0}, 10'000)) {
    const ChunkData data = store.read_chunk({5, model.inode, chunk.index}).value();
    EXPECT_EQ(chunk.version, std::ranges::max(data.versions));
    for (size_t index = 0; index < data.extents.size(); ++index) {
      const Extent& extent = data.extents[index];
      actual[extent.offset] = {extent.checksum, extent.reference, data.versions[index]};
    }
  }
  EXPECT_TRUE(actual == expected);
}

TEST_F(PackedStoreTest, PackedFragmentIsVerifiedByItsTrailer) {
  ASSERT_TRUE(subject.restart());
  Mutation fragment = make_write(kFirstFragmentGroup, kInode, 0, generate_bytes(1, 70'000));
  fragment.kind = Mutation::Kind::kReplaceChunk;
  fragment.version = {1, 1};
  fragment.chunk_index = uint64_t{7} << 32;
  const ChunkId chunk{fragment.group, kInode, fragment.chunk_index};
  ASSERT_TRUE(subject.append_durably(fragment));
  pack_rows(subject);
  ASSERT_EQ(measure_table(subject, TableTag::kChunks), 0);
  for (const char* source : {"disk", "cache"}) {
    const ChunkData data = subject.read_chunk(chunk).value();
    EXPECT_EQ(concatenate_extents(data), generate_bytes(1, 70'000)) << source;
    EXPECT_TRUE(std::ranges::all_of(data.extents, &Extent::has_valid_checksum)) << source;
  }
  ASSERT_TRUE(subject.disk.corrupt_extent(fragment.extents.back().data));
  ASSERT_TRUE(subject.restart());
  EXPECT_EQ(subject.read_chunk(chunk).error().code, EBADMSG);
}

TEST_F(PackedStoreTest, TrailerOfAnotherAddressIsInvalid) {
  const uint32_t trailer = compute_trailer(5, make_address(1, 4096));
  const auto bytes = std::as_bytes(std::span(&trailer, 1));
  EXPECT_TRUE(is_trailer_valid(bytes, 5, make_address(1, 4096)));
  EXPECT_FALSE(is_trailer_valid(bytes, 5, make_address(2, 4096)));
}

TEST_F(PackedStoreTest, KeepsChangesThatRaceWithPacking) {
  SimulatedDiskOptions options{.max_latency = 20ms};
  options.store.checkpoint_change_count = 2;
  options.store.packing.idle_time = options.store.packing.step_interval = 1ms;
  SimulatedStore store(1, options);
  ASSERT_TRUE(store.restart());
  simulation::Random random(1);
  std::map<uint64_t, uint64_t> expected;
  test_hooks::path_counts.clear();
  for (uint64_t sequence = 1; sequence <= 2000; ++sequence) {
    Mutation mutation = make_reference(random.draw_index(20), sequence);
    expected[mutation.chunk_index] = sequence;
    if (random.draw_boolean(0.3)) {
      expected.erase(mutation.chunk_index);
      mutation = {.kind = Mutation::Kind::kReplaceChunk,
                  .inode = kInode,
                  .chunk_index = mutation.chunk_index};
    }
    ASSERT_TRUE(store.append_durably(mutation));
    if (sequence % 20 != 0) continue;
    ASSERT_TRUE(store.restart());
    std::map<uint64_t, uint64_t> actual;
    for (const ChunkInfo& chunk : store.store->list_chunks({0, kInode, 0}, 100)) {
      actual[chunk.index] = chunk.version.sequence;
    }
    ASSERT_EQ(actual, expected);
  }
  EXPECT_GT(test_hooks::path_counts["store.change_during_packing"], 0);
}

TEST_F(PackedStoreTest, MissingBlockFailsTheStoreInsteadOfYieldingAHole) {
  ASSERT_TRUE(subject.restart());
  ASSERT_TRUE(subject.append_durably(make_reference(0, 1)));
  pack_rows(subject);
  DiskImage image = subject.disk.get_image();
  ASSERT_EQ(image.index_rows.erase(encode_row_key(TableTag::kBlockBodies, {0, 1})), 1);
  subject.disk.restore_image(image);
  ASSERT_TRUE(subject.restart());
  std::ignore = subject.store->list_chunks({0, kInode, 0}, 1);
  EXPECT_EQ(subject.failures.size(), 1);
}

TEST_F(PackedStoreTest, DeletionLeavesNoBlockAndNoTombstone) {
  ASSERT_TRUE(subject.restart());
  for (uint64_t index = 0; index < 200; ++index) {
    ASSERT_TRUE(subject.append_durably(make_reference(index * index * 4321, index + 1)));
  }
  pack_rows(subject);
  ASSERT_GT(measure_table(subject, TableTag::kBlockHeaders), 0);
  subject.store->delete_files(RangeSet({kInode, kInode + 1}));
  pack_rows(subject);
  EXPECT_EQ(measure_table(subject, TableTag::kBlockHeaders), 0);
  EXPECT_EQ(measure_table(subject, TableTag::kChunks), 0);
  EXPECT_LT(measure_table(subject, TableTag::kBlockBodies), 20);  // The counter.
}

}  // namespace
}  // namespace seamfs::store
