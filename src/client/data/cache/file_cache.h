#pragma once

#include "client/data/cache/extent_map.h"
#include "shared/common/range_set.h"

namespace seamfs::client {

// The cached bytes of one file, as byte-exact extents in four layers: dirty over in flight over
// refused over clean. It records no holes and no end of the file (C4).
class FileCache {
 public:
  explicit FileCache(MemoryBudget& budget) : budget_(budget) {}

  // Marks exactly the bytes of `entry` dirty (C1).
  void write(CachedExtent entry);
  // As FlushSource::begin_flush().
  ExtentList begin_flush(uint64_t chunk_index);
  // Drops the bytes in flight in `range`. A rewrite during the flush stays dirty (C3).
  void finish_flush(ByteRange range);
  void erase_dirty(ByteRange range) { dirty_.erase(range); }
  // Keeps the bytes in flight in `range` as refused bytes, which no flush takes (L13).
  void refuse_flush(ByteRange range);
  // Makes the refused bytes in `range` dirty again.
  void restore_refused(ByteRange range);
  void erase_refused(ByteRange range) { refused_.erase(range); }

  // The bytes of a running append may still be withdrawn, so no call may observe or overwrite them.
  void set_append_range(ByteRange range) { append_range_ = range; }
  [[nodiscard]] bool overlaps_append(ByteRange range) const;
  void wait_for_append(Task task) { append_waiters_.push_back(std::move(task)); }
  void finish_append();

  // The caller holds a read lease on the bytes and has no newer version of them.
  void insert_clean(CachedExtent entry) { clean_.insert(std::move(entry)); }
  // As insert_clean(), for the bytes in flight in `range`, which have been saved.
  void copy_flush_to_clean(ByteRange range);
  void erase_clean(ByteRange range) { clean_.erase(range); }
  [[nodiscard]] bool is_clean(ByteRange range) const;

  // Moves the newest cached version of the bytes in `missing` to `output`, in no particular
  // order, and erases them from `missing`.
  void read(RangeSet& missing, ExtentList& output) const;
  // Calls `visit` with the range of each dirty, in-flight or refused extent that overlaps `range`.
  template <typename Visitor>
  void for_each_unsaved_range(ByteRange range, Visitor visit) const {
    for (const ExtentMap* layer : {&dirty_, &in_flight_, &refused_}) {
      layer->for_each_overlap(range, [&](const Extent& extent) { visit(extent.get_range()); });
    }
  }
  [[nodiscard]] ByteRange get_dirty_bounds(uint64_t chunk_index) const;
  [[nodiscard]] uint64_t get_unsaved_end() const {
    return std::max({dirty_.get_end(), in_flight_.get_end(), refused_.get_end()});
  }
  [[nodiscard]] uint64_t get_unsaved_byte_count() const {
    return dirty_.get_byte_count() + in_flight_.get_byte_count() + refused_.get_byte_count();
  }

 private:
  void merge_with_predecessor(CachedExtent& entry);

  MemoryBudget& budget_;
  ExtentMap dirty_{budget_.get_node_pool()};
  ExtentMap in_flight_{budget_.get_node_pool()};
  ExtentMap refused_{budget_.get_node_pool()};
  ExtentMap clean_{budget_.get_node_pool()};
  std::optional<ByteRange> append_range_;
  std::vector<Task> append_waiters_;
};

#ifdef SEAMFS_TEST_HOOKS
inline thread_local void (*before_flush_hook)(FileCache& cache, uint64_t chunk_index) = nullptr;
#endif

// Appends the parts of `extent` that are in `missing` to `output`, without checksums, and erases
// them from `missing`.
void fill_missing_ranges(const Extent& extent, RangeSet& missing, ExtentList& output);

}  // namespace seamfs::client
