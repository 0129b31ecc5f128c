#include "shared/common/block_pool.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "shared/common/buffer.h"

namespace seamfs {
namespace {

TEST(BlockPoolTest, MergesFreedBlocksForALargerOne) {
  BlockPool pool(BlockPool::kRegionBytes);
  const std::array blocks{pool.allocate_block(47008), pool.allocate_block(kMiB),
                          pool.allocate_block(1)};
  pool.release_block(blocks[0], 47008);
  pool.release_block(blocks[2], 1);
  pool.release_block(blocks[1], kMiB);
  EXPECT_EQ(pool.allocate_block(BlockPool::kRegionBytes), blocks[0]);
  EXPECT_EQ(pool.get_mapped_bytes(), BlockPool::kRegionBytes);
}

TEST(BlockPoolTest, UnmapsARegionAboveTheLimit) {
  BlockPool pool(BlockPool::kRegionBytes);
  pool.release_block(pool.allocate_block(BlockPool::kRegionBytes + 1), BlockPool::kRegionBytes + 1);
  EXPECT_EQ(pool.get_mapped_bytes(), 0);
}

TEST(BlockPoolTest, BufferReturnsToThePoolOfTheAllocatingThread) {
  const auto allocate_from_second_pool = [] {
    Buffer buffer;
    std::jthread([&buffer] {
      select_block_pool(1);
      buffer = Buffer::allocate_aligned(kMiB);
    }).join();
    return buffer;
  };
  const auto address = reinterpret_cast<uintptr_t>(allocate_from_second_pool().data());
  EXPECT_NE(reinterpret_cast<uintptr_t>(Buffer::allocate_aligned(kMiB).data()), address);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(allocate_from_second_pool().data()), address);
}

TEST(BlockPoolTest, HandsOutDisjointAlignedBlocksWithLittleFragmentation) {
  BlockPool pool(BlockPool::kRegionBytes);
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
      if (block != blocks.begin()) {
        ASSERT_LE(std::prev(block)->first + std::prev(block)->second, block->first);
      }
      used_bytes += BlockPool::get_block_size(size);
    } else {
      const auto block = blocks.extract(std::next(blocks.begin(), engine() % blocks.size()));
      pool.release_block(block.key(), block.mapped());
      used_bytes -= BlockPool::get_block_size(block.mapped());
    }
    peak_bytes = std::max(peak_bytes, used_bytes);
    ASSERT_LE(pool.get_mapped_bytes(), peak_bytes * 5 / 4 + BlockPool::kRegionBytes);
  }
  EXPECT_EQ(pool.get_mapped_bytes(), BlockPool::kRegionBytes);
}

}  // namespace
}  // namespace seamfs
