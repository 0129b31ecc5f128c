#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>

#include "common/types.h"

namespace seamfs {

// Reuses large page-aligned blocks. The C library returns such blocks to the kernel when they are
// freed, and the next allocation then pays a page fault for every 4 KiB. Thread-safe.
//
// Used and free blocks together never exceed the peak of the used ones by more than `slack_bytes`,
// and free blocks never exceed `max_free_bytes`. The block that has been free longest goes first.
class BlockPool {
 public:
  static constexpr size_t kAlignment = 4 * kKiB;

  BlockPool(size_t slack_bytes, size_t max_free_bytes)
      : slack_bytes_(slack_bytes), max_free_bytes_(max_free_bytes) {}
  ~BlockPool();

  // Rounds `size` up to a size class: a multiple of kAlignment, eight for each power of two.
  static size_t get_block_size(size_t size);

  std::byte* allocate_block(size_t size);
  // `size` is the value that allocate_block() received.
  void release_block(std::byte* block, size_t size);
  [[nodiscard]] size_t get_free_bytes() const;

 private:
  struct FreeBlock {
    std::byte* data = nullptr;
    uint64_t release_index = 0;
  };

  // Unlocks `lock` during system calls.
  void evict_excess_blocks(std::unique_lock<std::mutex>& lock);

  const size_t slack_bytes_;
  const size_t max_free_bytes_;
  mutable std::mutex mutex_;
  std::map<size_t, std::deque<FreeBlock>> free_blocks_;  // By block size, oldest first.
  size_t free_bytes_ = 0;
  size_t used_bytes_ = 0;
  size_t peak_used_bytes_ = 0;
  uint64_t release_count_ = 0;
};

}  // namespace seamfs
