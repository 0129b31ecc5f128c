#include "common/block_pool.h"

#include <sys/mman.h>

#include <bit>
#include <cstdlib>

#include "common/result.h"

namespace seamfs {
namespace {

// Smaller blocks come from malloc, because a process may have only 65,530 mappings.
constexpr size_t kMinMappedBytes = 256 * kKiB;

std::byte* allocate_from_system(size_t size) {
  void* block = size < kMinMappedBytes ? std::aligned_alloc(BlockPool::kAlignment, size)
                                       : mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                              MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  SEAMFS_CHECK(block != nullptr && block != MAP_FAILED, "out of memory: size={}", size);
  return static_cast<std::byte*>(block);
}

void release_to_system(std::byte* block, size_t size) {
  if (size < kMinMappedBytes) {
    std::free(block);
  } else {
    munmap(block, size);
  }
}

}  // namespace

BlockPool::~BlockPool() {
  for (const auto& [size, blocks] : free_blocks_) {
    for (const FreeBlock& block : blocks) release_to_system(block.data, size);
  }
}

size_t BlockPool::get_block_size(size_t size) {
  const size_t step = std::max(std::bit_floor(size) / 8, kAlignment);
  return std::max((size + step - 1) / step * step, kAlignment);
}

std::byte* BlockPool::allocate_block(size_t size) {
  size = get_block_size(size);
  std::unique_lock lock(mutex_);
  used_bytes_ += size;
  peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes_);
  if (auto& blocks = free_blocks_[size]; !blocks.empty()) {
    std::byte* block = blocks.back().data;
    blocks.pop_back();
    free_bytes_ -= size;
    return block;
  }
  evict_excess_blocks(lock);
  lock.unlock();
  return allocate_from_system(size);
}

void BlockPool::release_block(std::byte* block, size_t size) {
  size = get_block_size(size);
  std::unique_lock lock(mutex_);
  used_bytes_ -= size;
  free_bytes_ += size;
  free_blocks_[size].push_back({block, ++release_count_});
  evict_excess_blocks(lock);
}

size_t BlockPool::get_free_bytes() const {
  const std::lock_guard lock(mutex_);
  return free_bytes_;
}

void BlockPool::evict_excess_blocks(std::unique_lock<std::mutex>& lock) {
  while (free_bytes_ > std::min(max_free_bytes_, peak_used_bytes_ - used_bytes_ + slack_bytes_)) {
    auto& [size, blocks] = *std::ranges::min_element(free_blocks_, {}, [](const auto& entry) {
      return entry.second.empty() ? UINT64_MAX : entry.second.front().release_index;
    });
    std::byte* block = blocks.front().data;
    blocks.pop_front();
    free_bytes_ -= size;
    lock.unlock();
    release_to_system(block, size);
    lock.lock();
  }
}

}  // namespace seamfs
