#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "server/store/catalog/catalog_rows.h"
#include "server/store/catalog/chunk_table.h"

namespace seamfs::store {

using GroupRows = absl::btree_map<GroupId, GroupRow>;

// Makes deletions take constant time: it records which files and chunks no longer exist, and
// erases their rows later, in bounded steps.
class RowEraser final : public CheckpointedTable {
 public:
  RowEraser(StoreContext& context, const GroupRows& groups, IndexTable<FileRow>& files,
            ChunkTable& chunks);

  void load_state();

  // These two belong to the chunk table's current frame. Dropping the chunks from 0 on leaves
  // `file` without a run.
  void drop_chunks(FileRow& file, uint64_t first_index);
  void drop_file_set(FileSetId file_set);
  // Makes is_dropped() true, but erases no row of these files before drop_inodes(), which must
  // follow. Not persistent: the caller repeats both after a crash.
  void hide_inodes(const RangeSet& inodes);
  void drop_inodes(const RangeSet& inodes);
  // Adds the inodes that satisfy `filter` to the next hide_inodes(), which follows at once.
  void queue_filter(std::function<bool(InodeId)> filter) { queued_filter_ = std::move(filter); }
  // A file with this inode has been created, so that drop_inodes() must look for it again.
  void record_creation(InodeId inode) { absent_inodes_.erase({inode, inode + 1}); }

  [[nodiscard]] bool is_dropped(RowKey chunk) const;
  [[nodiscard]] bool is_dropped(InodeId inode) const {
    return is_swept(inode) || queued_inodes_.contains_value(inode) ||
           (queued_filter_ && queued_filter_(inode));
  }

  // True if the file's `stored_bytes` may still include truncated chunks.
  [[nodiscard]] bool may_have_dropped_chunks(const FileRow& file) const {
    return !file.extension.later_runs.empty() && runs_.lower_bound(file.id) != runs_.end();
  }

  [[nodiscard]] bool has_work() const;
  // In a probe, only queries the rows that the step needs.
  void run_step();

  [[nodiscard]] uint64_t get_change_count() const;
  void collect_changes(IndexBatch& batch) override;
  void finish_checkpoint() override;

 private:
  struct Cursor {
    uint64_t frame_sequence = 0;  // Of the deletion.
    uint64_t next = 0;            // The secondary key of the next row to erase.
  };

  void drop_run(FileId id, uint64_t first_index);
  void queue_inodes(const RangeSet& inodes);
  [[nodiscard]] bool is_sweeping() const { return !swept_inodes_.empty() || swept_filter_; }
  [[nodiscard]] bool is_swept(InodeId inode) const {
    return swept_inodes_.contains_value(inode) || (swept_filter_ && swept_filter_(inode));
  }
  void start_next_pass();
  void sweep_inodes();
  void erase_file_set();
  void erase_chunks();
  void erase_file(RowKey key, FileRow file);
  // Returns the key of the file row whose `stored_bytes` include this dropped chunk.
  std::optional<RowKey> find_owner(FileId id, const ChunkRow& chunk);

  StoreContext& context_;
  const GroupRows& groups_;
  IndexTable<FileRow>& files_;
  ChunkTable& chunks_;
  IndexTable<DroppedChunksRow> run_rows_;
  IndexTable<bool> file_set_rows_;
  absl::btree_map<FileId, Cursor> runs_;
  absl::btree_map<FileSetId, Cursor> file_sets_;

  RangeSet swept_inodes_;   // Those of the pass over all groups that is in progress.
  RangeSet queued_inodes_;  // Those of the next pass.
  std::function<bool(InodeId)> swept_filter_;  // These may add to the two sets.
  std::function<bool(InodeId)> queued_filter_;
  size_t hidden_count_ = 0;  // Calls of hide_inodes() that await drop_inodes().
  GroupId next_group_ = 0;
  InodeId next_inode_ = 0;  // In `next_group_`.
  // Inodes that have no file once the passes have ended, which makes repeating a deletion cheap.
  RangeSet absent_inodes_;
};

}  // namespace seamfs::store
