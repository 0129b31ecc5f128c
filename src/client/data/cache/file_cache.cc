#include "client/data/cache/file_cache.h"

#include <cstring>

#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

// Adjacent writes are copied into one buffer up to this size, where overhead exceeds the copy.
constexpr size_t kMaxMergedBytes = 2 * kKiB;

}  // namespace

void fill_missing_ranges(const Extent& extent, RangeSet& missing, ExtentList& output) {
  while (const auto range = missing.find_first(extent.get_range())) {
    output.push_back(
        {range->begin, extent.data.slice(range->begin - extent.offset, range->size())});
    missing.erase(*range);
  }
}

void FileCache::write(CachedExtent entry) {
  clean_.erase(entry.extent.get_range());
  merge_with_predecessor(entry);
  dirty_.insert(std::move(entry));
}

void FileCache::merge_with_predecessor(CachedExtent& entry) {
  const Extent& extent = entry.extent;
  if (extent.data.size() >= kMaxMergedBytes || extent.offset % kChunkBytes == 0) return;
  const Extent* predecessor = dirty_.find_predecessor(extent.offset);
  if (predecessor == nullptr) return;
  const size_t size = predecessor->data.size() + extent.data.size();
  if (size > kMaxMergedBytes) return;
  Buffer data = Buffer::allocate(size);
  std::byte* const bytes = data.get_mutable_bytes().data();
  std::memcpy(bytes, predecessor->data.data(), predecessor->data.size());
  std::memcpy(bytes + predecessor->data.size(), extent.data.data(), extent.data.size());
  const uint32_t checksum = extend_crc32c(predecessor->checksum, extent.data.get_bytes());
  entry = {{predecessor->offset, std::move(data), checksum},
           budget_.make_charge(size + kExtentOverheadBytes)};
}

ExtentList FileCache::begin_flush(uint64_t chunk_index) {
  const ByteRange chunk = get_chunk_range(chunk_index);
  bool is_blocked = false;
  in_flight_.for_each_overlap(
      chunk, [&](const Extent& extent) { is_blocked |= dirty_.overlaps(extent.get_range()); });
  // Flushing only the other bytes would let a reader see part of a write.
  if (is_blocked) return {};
  ExtentList extents;
  for (CachedExtent& entry : dirty_.extract(chunk)) {
    extents.push_back(entry.extent);
    in_flight_.insert(std::move(entry));
  }
  return extents;
}

void FileCache::finish_flush(ByteRange range) {
  in_flight_.erase(range);
  if (!SEAMFS_RULE("C3")) dirty_.erase(range);
}

bool FileCache::overlaps_append(ByteRange range) const {
  return append_range_ && append_range_->overlaps(range);
}

void FileCache::finish_append() {
  append_range_.reset();
  for (Task& task : std::exchange(append_waiters_, {})) task();
}

ByteRange FileCache::get_dirty_bounds(uint64_t chunk_index) const {
  RangeSet ranges;
  dirty_.for_each_overlap(get_chunk_range(chunk_index),
                          [&](const Extent& extent) { ranges.insert(extent.get_range()); });
  return ranges.get_bounds();
}

void FileCache::copy_flush_to_clean(ByteRange range) {
  for (CachedExtent& entry : in_flight_.extract(range)) {
    clean_.insert({entry.extent.crop(entry.extent.get_range().intersect(range)), entry.charge});
    in_flight_.insert(std::move(entry));
  }
}

bool FileCache::is_clean(ByteRange range) const {
  uint64_t byte_count = 0;
  clean_.for_each_overlap(range, [&](const Extent& extent) {
    byte_count += extent.get_range().intersect(range).size();
  });
  return byte_count == range.size();
}

void FileCache::refuse_flush(ByteRange range) {
  for (CachedExtent& entry : in_flight_.extract(range)) refused_.insert(std::move(entry));
}

void FileCache::restore_refused(ByteRange range) {
  for (CachedExtent& entry : refused_.extract(range)) {
    write({entry.extent.crop(entry.extent.get_range().intersect(range)), entry.charge});
    refused_.insert(std::move(entry));
  }
  refused_.erase(range);
}

void FileCache::read(RangeSet& missing, ExtentList& output) const {
  for (const ExtentMap* layer : {&dirty_, &in_flight_, &refused_, &clean_}) {
    layer->for_each_overlap(missing.get_bounds(), [&](const Extent& extent) {
      fill_missing_ranges(extent, missing, output);
    });
  }
}

}  // namespace seamfs::client
