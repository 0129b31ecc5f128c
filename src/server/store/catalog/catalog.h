#pragma once

#include <optional>
#include <vector>

#include "server/store/index/row_eraser.h"

namespace seamfs::store {

// The state that the log's records produce: groups, files and extent maps.
class Catalog final : public CheckpointedTable {
 public:
  Catalog(StoreContext& context, SegmentTable& segments);

  void load_state(FileId next_file_id);
  [[nodiscard]] FileId get_next_file_id() const { return next_file_id_; }
  [[nodiscard]] ChunkTable& get_chunks() { return chunks_; }
  [[nodiscard]] RowEraser& get_eraser() { return eraser_; }
  [[nodiscard]] IndexTable<ScrubRow>& get_scrub_rows() { return scrub_rows_; }

  // Queries the rows that apply_record() needs.
  void prefetch_record(const LogRecord& record);
  void prefetch_records(std::span<const LogRecord> records);  // Those of one mutation.
  std::vector<Version> get_chunk_versions(GroupId group, InodeId inode,
                                          std::span<const uint64_t> indexes);
  void prefetch_memory(GroupId group, InodeId inode, std::span<const ByteRange> ranges);
  // Applies a record of frame `frame_sequence` whose payload begins at `payload_address`.
  void apply_record(const LogRecord& record, LogAddress payload_address, uint64_t frame_sequence);

  [[nodiscard]] const GroupRows& get_groups() const { return groups_; }
  [[nodiscard]] FileState get_file_state(GroupId group, InodeId inode);
  [[nodiscard]] std::vector<FileState> list_files(GroupId group, InodeId first_inode,
                                                  size_t max_count);
  // Returns the chunk's key and row, or null. Also finds chunks of hidden inodes.
  [[nodiscard]] std::pair<RowKey, const ChunkRow*> find_chunk(ChunkId chunk);
  // Returns null also for a chunk that is deleted and not erased yet.
  [[nodiscard]] const ChunkRow* find_chunk(RowKey key);
  [[nodiscard]] std::vector<ChunkInfo> list_chunks(ChunkId first, size_t max_count,
                                                   bool may_omit_extents);

  // Returns the number of rows and extents that changed since collect_changes().
  [[nodiscard]] uint64_t get_change_count() const;
  void collect_changes(IndexBatch& batch) override;
  void finish_checkpoint() override;

 private:
  using ChunkRows = std::vector<IndexTable<ChunkRow>::KeyedRow>;

  void apply_file_record(RowKey key, const LogRecord& record, LogAddress payload_address);
  void write_chunk(FileRow& file, const LogRecord& record, LogAddress payload_address);
  void replace_chunk(FileRow& file, const LogRecord& record, LogAddress payload_address);
  void truncate_file(FileRow& file, uint64_t size, Version version);
  // Returns the first chunks that lie wholly beyond `size`: one more than a step may erase.
  ChunkRows scan_truncated_chunks(const FileRow& file, uint64_t size);
  ChunkRows scan_chunks(const FileRow& file, uint64_t first_index, size_t max_count,
                        bool may_omit_extents = false);
  // Returns the end of the data in the chunks below `end_index`.
  uint64_t find_data_end(const FileRow& file, uint64_t end_index);
  // Sets the end of the data, given that no chunk follows `last_index`.
  void update_data_end(FileRow& file, uint64_t last_index);
  const FileRow* find_file(GroupId group, InodeId inode);

  StoreContext& context_;
  GroupRows groups_;
  IndexTable<GroupRow> group_rows_;
  IndexTable<FileRow> files_;
  ChunkTable chunks_;
  RowEraser eraser_;
  IndexTable<ScrubRow> scrub_rows_{context_, TableTag::kScrub, 0};
  FileId next_file_id_ = 1;
};

}  // namespace seamfs::store
