#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "client/data/cache/memory_budget.h"
#include "shared/common/buffer.h"

namespace seamfs::client {

// The memory that an extent costs beyond its bytes: its map entry, reference counts, lease and
// flush state, and the entry that it adds if it splits another extent.
inline constexpr uint64_t kExtentOverheadBytes = 512;

struct CachedExtent {
  Extent extent;
  MemoryBudget::Charge charge;
};

// Disjoint extents, ordered by offset.
class ExtentMap {
 public:
  explicit ExtentMap(std::pmr::memory_resource& node_pool) : entries_by_end_(&node_pool) {}

  // Replaces the bytes that `entry` overlaps.
  void insert(CachedExtent entry);
  void erase(ByteRange range);
  // Removes and returns the extents that overlap `range`, uncropped and ascending.
  std::vector<CachedExtent> extract(ByteRange range);

  // Calls `visit` with each extent that overlaps `range`, uncropped and ascending.
  template <typename Visitor>
  void for_each_overlap(ByteRange range, Visitor visit) const {
    if (range.empty()) return;
    for (auto entry = entries_by_end_.upper_bound(range.begin);
         entry != entries_by_end_.end() && entry->second.extent.offset < range.end; ++entry) {
      visit(entry->second.extent);
    }
  }
  [[nodiscard]] bool overlaps(ByteRange range) const;
  // Returns the extent that ends at `offset`, or null.
  [[nodiscard]] const Extent* find_predecessor(uint64_t offset) const;
  [[nodiscard]] uint64_t get_end() const {
    return entries_by_end_.empty() ? 0 : entries_by_end_.rbegin()->first;
  }
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

 private:
  void add_entry(CachedExtent entry);

  using Allocator = std::pmr::polymorphic_allocator<std::pair<const uint64_t, CachedExtent>>;
  absl::btree_map<uint64_t, CachedExtent, std::less<>, Allocator> entries_by_end_;
  uint64_t byte_count_ = 0;
};

}  // namespace seamfs::client
