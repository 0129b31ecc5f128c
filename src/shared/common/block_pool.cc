#include "shared/common/block_pool.h"

#include <pthread.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>

#include "shared/common/arithmetic.h"
#include "shared/common/huge_pages.h"

namespace seamfs {
namespace {

using Pools = std::array<BlockPool*, 8>;

thread_local size_t pool_index = 0;

const Pools& get_pools() {
  // Never destroyed: other threads may release buffers while the process exits.
  static const Pools kPools = [] {
    // The child of a fork() may create its own client, so it must not inherit a locked pool.
    const auto unlock_pools = [] { std::ranges::for_each(get_pools(), &BlockPool::unlock); };
    pthread_atfork([] { std::ranges::for_each(get_pools(), &BlockPool::lock); }, unlock_pools,
                   unlock_pools);
    Pools pools{};
    for (size_t index = 0; index < pools.size(); ++index) {
      pools[index] = new BlockPool(/*max_empty_bytes=*/(index == 0 ? 256 : 32) * kMiB);
    }
    return pools;
  }();
  return kPools;
}

}  // namespace

BlockPool::~BlockPool() {
  for (const auto& [region, size] : regions_) munmap(region, size);
}

size_t BlockPool::get_block_size(size_t size) {
  return std::max(round_up(size, kAlignment), kAlignment);
}

std::byte* BlockPool::allocate_block(size_t size) {
  size = get_block_size(size);
  const std::lock_guard lock(mutex_);
  auto best_fit = free_ranges_by_size_.lower_bound({size, nullptr});
  if (best_fit == free_ranges_by_size_.end()) {
    const size_t region_size = std::max(size, kRegionBytes);
    // The first region has small pages, so that a process with few buffers stays small.
    std::byte* region = map_aligned_region(region_size, /*uses_huge_pages=*/!regions_.empty());
    regions_.emplace(region, region_size);
    mapped_bytes_ += region_size;
    insert_free_range(region, region_size);
    best_fit = free_ranges_by_size_.find({region_size, region});
  }
  const auto [range_size, block] = *best_fit;
  erase_free_range(block, range_size);
  if (range_size > size) insert_free_range(block + size, range_size - size);
  return block;
}

void BlockPool::release_block(std::byte* block, size_t size) {
  size = get_block_size(size);
  std::unique_lock lock(mutex_);
  if (const auto next = free_ranges_.find(block + size);
      next != free_ranges_.end() && !regions_.contains(next->first)) {
    size += next->second;
    erase_free_range(next->first, next->second);
  }
  if (const auto next = free_ranges_.lower_bound(block);
      next != free_ranges_.begin() && !regions_.contains(block)) {
    const auto [previous, previous_size] = *std::prev(next);
    if (previous + previous_size == block) {
      erase_free_range(previous, previous_size);
      block = previous;
      size += previous_size;
    }
  }
  if (!is_whole_region(block, size) || empty_bytes_ + size <= max_empty_bytes_) {
    return insert_free_range(block, size);
  }
  regions_.erase(block);
  mapped_bytes_ -= size;
  lock.unlock();
  munmap(block, size);
}

size_t BlockPool::get_mapped_bytes() const {
  const std::lock_guard lock(mutex_);
  return mapped_bytes_;
}

void BlockPool::insert_free_range(std::byte* begin, size_t size) {
  free_ranges_.emplace(begin, size);
  free_ranges_by_size_.emplace(size, begin);
  if (is_whole_region(begin, size)) empty_bytes_ += size;
}

void BlockPool::erase_free_range(std::byte* begin, size_t size) {
  free_ranges_.erase(begin);
  free_ranges_by_size_.erase({size, begin});
  if (is_whole_region(begin, size)) empty_bytes_ -= size;
}

bool BlockPool::is_whole_region(std::byte* begin, size_t size) const {
  if (size < kRegionBytes) return false;
  const auto region = regions_.find(begin);
  return region != regions_.end() && region->second == size;
}

BlockPool& get_block_pool() { return *get_pools()[pool_index]; }

void select_block_pool(size_t index) { pool_index = index % get_pools().size(); }

}  // namespace seamfs
