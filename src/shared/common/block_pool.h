#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstddef>
#include <mutex>

#include "shared/common/types.h"

namespace seamfs {

// Allocates large page-aligned blocks from memory that it keeps mapped. The C library returns such
// blocks to the kernel when they are freed, and the next allocation then pays a page fault for
// every 4 KiB. Thread-safe.
//
// Blocks are cut from regions by best fit and merge when they are freed, so memory is reused
// whatever the mix of sizes. At most `max_empty_bytes` of wholly free regions stay mapped.
class BlockPool {
 public:
  static constexpr size_t kAlignment = 4 * kKiB;
  // A larger block gets a region of its own size.
  static constexpr size_t kRegionBytes = 8 * kMiB;

  explicit BlockPool(size_t max_empty_bytes) : max_empty_bytes_(max_empty_bytes) {}
  ~BlockPool();

  // Rounds `size` up to a positive multiple of kAlignment.
  static size_t get_block_size(size_t size);

  std::byte* allocate_block(size_t size);
  // `size` is the value that allocate_block() received.
  void release_block(std::byte* block, size_t size);
  [[nodiscard]] size_t get_mapped_bytes() const;

  // Block and unblock the other methods, for the duration of a fork().
  void lock() { mutex_.lock(); }
  void unlock() { mutex_.unlock(); }

 private:
  using SizeByAddress = absl::btree_map<std::byte*, size_t>;

  void insert_free_range(std::byte* begin, size_t size);
  void erase_free_range(std::byte* begin, size_t size);
  [[nodiscard]] bool is_whole_region(std::byte* begin, size_t size) const;

  const size_t max_empty_bytes_;
  mutable std::mutex mutex_;
  SizeByAddress regions_;
  SizeByAddress free_ranges_;
  absl::btree_set<std::pair<size_t, std::byte*>> free_ranges_by_size_;
  size_t mapped_bytes_ = 0;
  size_t empty_bytes_ = 0;
};

// Returns the pool of the calling thread's buffers.
BlockPool& get_block_pool();
// Makes that one of a few pools, by default number 0, so that the disks of a server share no lock.
void select_block_pool(size_t index);

}  // namespace seamfs
