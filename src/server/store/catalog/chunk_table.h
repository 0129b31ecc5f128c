#pragma once

#include <vector>

#include "server/store/catalog/catalog_rows.h"
#include "server/store/catalog/extent_map.h"
#include "server/store/index/index_table.h"
#include "server/store/log/segment_table.h"

namespace seamfs::store {

// Part of the disk format: a fragmented chunk has one extent map for each page of this size.
inline constexpr uint64_t kPageBytes = kChunkBytes / 64;

// A Version as the optional last member of a row.
struct RowVersion : Version {
  static auto tie_fields(auto& self) { return std::tie(self.epoch, self.sequence); }
  bool operator==(const RowVersion&) const = default;
};

struct ChunkPages {
  uint64_t mask = 0;           // One bit for each page that has extents.
  uint32_t end = 0;            // Of the last extent.
  RowVersion default_version;  // Of the extents without one. If zero, the chunk's version applies.

  static auto tie_fields(auto& self) { return std::tie(self.mask, self.end); }
  static auto& get_extension(auto& self) { return self.default_version; }
  bool operator==(const ChunkPages&) const = default;
};

// The key is (file ID, chunk index). Exactly one of `extents` and `pages` is not empty.
struct ChunkRow {
  GroupId group = 0;
  InodeId inode = 0;
  Version version;
  ExtentMap extents;
  ChunkPages pages;
  SegmentId listed_segment = 0;  // Not stored: the last segment that lists this chunk.

  static auto tie_fields(auto& self) {
    return std::tie(self.group, self.inode, self.version.epoch, self.version.sequence,
                    self.extents);
  }
  static auto& get_extension(auto& self) { return self.pages; }
  [[nodiscard]] uint64_t get_heap_bytes() const { return extents.get_heap_bytes(); }
  [[nodiscard]] bool is_paged() const { return pages.mask != 0; }
  [[nodiscard]] uint64_t get_end() const { return is_paged() ? pages.end : extents.get_end(); }
};

// The extent maps of all chunks, and their accounting in the segment table. No row is large, so
// that the cost of an operation follows its range, and not the fragmentation of its chunk. Ranges
// are relative to the chunk. An extent that formats 1 to 3 stored without a version gets that of
// its chunk, before the first change of the chunk.
class ChunkTable final : public CheckpointedTable {
 public:
  ChunkTable(StoreContext& context, SegmentTable& segments);

  // Declares that the index has no chunk of file `first_id` or a later one.
  void track_new_files(uint64_t first_id) { chunks_.track_new_keys(first_id); }

  [[nodiscard]] const ChunkRow* find_chunk(RowKey key) { return chunks_.find(key); }
  [[nodiscard]] auto scan_chunks(RowKey begin, RowKey end, size_t max_count,
                                 bool may_omit_extents = false) {
    return chunks_.scan(begin, end, max_count, may_omit_extents);
  }
  [[nodiscard]] std::optional<RowKey> find_last_key(RowKey begin, RowKey end) {
    return chunks_.find_last_key(begin, end);
  }
  // Returns the first `max_count` extents of `range`, cropped to it.
  [[nodiscard]] std::vector<ExtentLocation> list_extents(RowKey key, ByteRange range,
                                                         size_t max_count = SIZE_MAX);
  // Query the rows that list_extents(), write_extents() and crop_chunk() need.
  void prefetch_range(RowKey key, ByteRange range);
  void prefetch_memory(std::span<const RowKey> keys) const { chunks_.prefetch_memory(keys); }
  void prefetch_write(RowKey key, const LogRecord& record);
  void prefetch_crop(RowKey key, uint64_t size);

  // The following changes are part of this frame; see SegmentTable::remove_extent().
  void set_frame_sequence(uint64_t frame_sequence) { frame_sequence_ = frame_sequence; }
  [[nodiscard]] uint64_t get_frame_sequence() const { return frame_sequence_; }
  // `is_new` promises that the chunk does not exist, which saves the lookup.
  const ChunkRow& write_extents(RowKey key, bool is_new, const LogRecord& record,
                                LogAddress payload_address);
  // Makes the chunk refer to a copy of some of its bytes.
  void relocate_extent(RowKey key, const ExtentLocation& copy);
  // Drops the bytes from `size` on, and the chunk if none is left.
  void crop_chunk(RowKey key, uint64_t size, Version version);
  void erase_chunk(RowKey key, const ChunkRow& chunk);

  [[nodiscard]] ChunkBalance get_balance() const { return balance_; }
  [[nodiscard]] uint64_t get_change_count() const;
  void collect_changes(IndexBatch& batch) override;
  void finish_checkpoint() override;

 private:
  // Must precede each change of the chunk's extents.
  void set_chunk_version(RowKey key, ChunkRow& chunk, Version version);
  void prefetch_pages(RowKey key, uint64_t mask);
  void insert_extents(RowKey key, ChunkRow& chunk, std::span<const ExtentLocation> extents);
  void insert_into_pages(RowKey key, ChunkPages& pages, std::span<const ExtentLocation> extents);
  void crop_pages(RowKey key, ChunkPages& pages, uint64_t size);
  void account_extent(const ExtentLocation& extent, bool is_added);

  const LogStoreOptions& options_;
  SegmentTable& segments_;
  IndexTable<ChunkRow> chunks_;
  IndexTable<ExtentMap> pages_;
  uint64_t frame_sequence_ = 0;
  ChunkBalance balance_;
  uint64_t inserted_extent_count_ = 0;
};

}  // namespace seamfs::store
