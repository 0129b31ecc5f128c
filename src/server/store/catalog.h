#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "server/store/extent_map.h"
#include "server/store/index_table.h"
#include "server/store/segment_table.h"

namespace seamfs::store {

// Names the chunks of one group's part of a file. Never reused, so that deleting the file only
// has to drop this reference, and the chunks can be erased later.
using FileId = uint64_t;

// The key is (group, 0).
struct GroupRow {
  Version version;
  std::string metadata;

  static auto tie_fields(auto& self) {
    return std::tie(self.version.epoch, self.version.sequence, self.metadata);
  }
  [[nodiscard]] uint64_t get_heap_bytes() const { return metadata.capacity(); }
};

// The key is (group, inode).
struct FileRow {
  FileId id = 0;  // 0 if and only if the file has no chunk.
  uint64_t data_end = 0;
  uint64_t size_floor = 0;
  int64_t modification_time_ns = 0;

  static auto tie_fields(auto& self) {
    return std::tie(self.id, self.data_end, self.size_floor, self.modification_time_ns);
  }
  bool operator==(const FileRow&) const = default;
};

// The key is (file ID, chunk index).
struct ChunkRow {
  GroupId group = 0;
  InodeId inode = 0;
  Version version;
  ExtentMap extents;             // Not empty.
  SegmentId listed_segment = 0;  // Not stored: the last segment that lists this chunk.

  static auto tie_fields(auto& self) {
    return std::tie(self.group, self.inode, self.version.epoch, self.version.sequence,
                    self.extents);
  }
  [[nodiscard]] uint64_t get_heap_bytes() const {
    return extents.get_extents().capacity() * sizeof(ExtentLocation);
  }
};

// The state that the log's records produce: groups, files and extent maps. Returned pointers
// are valid until the next call.
class Catalog final : public CheckpointedTable {
 public:
  Catalog(StoreContext& context, SegmentTable& segments);

  void load_state(FileId next_file_id);
  [[nodiscard]] FileId get_next_file_id() const { return next_file_id_; }

  // Applies a record of frame `frame_sequence` whose payload begins at `payload_address`.
  void apply_record(const LogRecord& record, LogAddress payload_address, uint64_t frame_sequence);
  void delete_files(const RangeSet& inodes);
  // Makes the chunk refer to a copy of some of its bytes.
  void relocate_extent(RowKey chunk, const ExtentLocation& copy);

  [[nodiscard]] bool has_deleted_chunks() const { return !deleted_files_.empty(); }
  // Erases at most `max_count` chunks of deleted files.
  void erase_deleted_chunks(size_t max_count);

  [[nodiscard]] std::vector<GroupId> list_groups();
  [[nodiscard]] const GroupRow* find_group(GroupId group) { return groups_.find({group}); }
  [[nodiscard]] FileState get_file_state(GroupId group, InodeId inode);
  [[nodiscard]] std::vector<FileState> list_files(GroupId group, InodeId first_inode,
                                                  size_t max_count);
  [[nodiscard]] const ChunkRow* find_chunk(ChunkId chunk);
  // Returns null also for a chunk of a deleted file.
  [[nodiscard]] const ChunkRow* find_chunk(RowKey key);
  [[nodiscard]] std::vector<ChunkInfo> list_chunks(ChunkId first, size_t max_count);
  // Returns the keys of the chunks of all files, from `first` on.
  [[nodiscard]] std::vector<RowKey> list_chunk_keys(RowKey first, size_t max_count);

  // Returns the number of rows and extents that changed since collect_changes().
  [[nodiscard]] uint64_t get_change_count() const;
  void collect_changes(IndexBatch& batch) override;
  void finish_checkpoint() override;

 private:
  struct DeletedFile {
    uint64_t frame_sequence = 0;  // Of the deletion.
    uint64_t next_chunk_index = 0;
  };

  void apply_file_record(const LogRecord& record, LogAddress payload_address);
  void write_chunk(FileRow& file, const LogRecord& record, LogAddress payload_address);
  void truncate_file(FileRow& file, uint64_t size, Version version);
  void delete_group(GroupId group);
  void delete_group_files(GroupId group, const RangeSet& inodes);
  // Leaves the file's chunks to erase_deleted_chunks().
  void detach_chunks(FileRow& file);
  void update_data_end(FileRow& file);
  // Erases at most `max_count` chunks from `next_index` on, and advances it. Returns the count.
  size_t erase_chunks(FileId id, uint64_t& next_index, size_t max_count);
  void erase_chunk(RowKey key, const ChunkRow& chunk);
  void insert_extent(RowKey key, ChunkRow& chunk, const ExtentLocation& extent);
  void release_extent(const ExtentLocation& extent);
  FileRow get_file(GroupId group, InodeId inode);

  SegmentTable& segments_;
  IndexTable<GroupRow> groups_;
  IndexTable<FileRow> files_;
  IndexTable<ChunkRow> chunks_;
  IndexTable<bool> deleted_file_rows_;
  absl::btree_map<FileId, DeletedFile> deleted_files_;
  // Inodes that are known to have no file, which makes repeating delete_files() cheap.
  RangeSet absent_inodes_;
  FileId next_file_id_ = 1;
  uint64_t frame_sequence_ = 0;  // Of the change in progress.
  uint64_t inserted_extent_count_ = 0;
};

}  // namespace seamfs::store
