#include "common/block_pool.h"

#include <gtest/gtest.h>

#include <random>

namespace seamfs {
namespace {

TEST(BlockPoolTest, ReusesABlockWithinItsSizeClass) {
  BlockPool pool(kMiB, kMiB);
  pool.release_block(pool.allocate_block(47008), 47008);
  EXPECT_EQ(pool.get_free_bytes(), 48 * kKiB);
  std::byte* block = pool.allocate_block(48000);
  EXPECT_EQ(pool.get_free_bytes(), 0);
  pool.release_block(block, 48000);
}

TEST(BlockPoolTest, StaysWithinItsLimitsAndHandsOutDisjointAlignedBlocks) {
  constexpr size_t kSlackBytes = kMiB;
  constexpr size_t kMaxFreeBytes = 8 * kMiB;
  BlockPool pool(kSlackBytes, kMaxFreeBytes);
  std::mt19937 engine(1);
  std::map<std::byte*, size_t> blocks;
  size_t used_bytes = 0;
  size_t peak_bytes = 0;
  for (int step = 0; step < 10'000 || !blocks.empty(); ++step) {
    if (blocks.empty() || (step < 10'000 && engine() % 2 == 0)) {
      const size_t size = 1 + engine() % kMiB;
      const auto [block, is_new] = blocks.emplace(pool.allocate_block(size), size);
      ASSERT_TRUE(is_new);
      ASSERT_EQ(reinterpret_cast<uintptr_t>(block->first) % BlockPool::kAlignment, 0);
      ASSERT_TRUE(std::next(block) == blocks.end() ||
                  block->first + size <= std::next(block)->first);
      used_bytes += BlockPool::get_block_size(size);
    } else {
      const auto block = blocks.extract(std::next(blocks.begin(), engine() % blocks.size()));
      pool.release_block(block.key(), block.mapped());
      used_bytes -= BlockPool::get_block_size(block.mapped());
    }
    peak_bytes = std::max(peak_bytes, used_bytes);
    ASSERT_LE(pool.get_free_bytes(),
              std::min(kMaxFreeBytes, peak_bytes + kSlackBytes - used_bytes));
  }
}

}  // namespace
}  // namespace seamfs
