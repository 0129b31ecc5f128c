#pragma once

#include "server/store/catalog/catalog.h"
#include "server/store/log/log_replay.h"
#include "server/store/log/log_writer.h"

namespace seamfs::store {

// The row that tells where replay starts. The other rows reflect exactly the frames before it.
struct CheckpointRow {
  uint64_t nonce = 0;
  LogPosition position;
  Revision seen_revision = 0;
  FileId next_file_id = 1;

  static auto tie_fields(auto& self) {
    return std::tie(self.nonce, self.position, self.seen_revision, self.next_file_id);
  }
};

// Writes the catalog to the index, which bounds replay and frees dead segments, and recovers the
// store from the last checkpoint.
class Checkpointer {
 public:
  // `handle_checkpoint` runs after each checkpoint that follows recovery.
  Checkpointer(StoreContext& context, SegmentTable& segments, Catalog& catalog, LogWriter& writer,
               Task handle_checkpoint);

  // Loads the checkpoint, replays the log, commits a new checkpoint and starts the writer in a
  // new segment. Any error fails the store.
  void recover_store(Task on_recovered);

  // Starts a checkpoint if the log or the changed rows have reached their limit. Pauses the
  // writer while a slow index lets them grow far beyond it.
  void enforce_limits();
  // Starts a checkpoint, after the one in progress, unless nothing has changed.
  void request_checkpoint();
  // Frees dead segments without a checkpoint, which would wait for frames that wait for space.
  void release_segments_early();

 private:
  // Renews the disk's identity, preserves the unusable part of the log, and continues from the
  // state before it.
  void accept_loss(const LogReplay::Outcome& outcome, Task on_recovered);
  void start_new_log(const LogReplay::Outcome& outcome, Task on_recovered);
  void start_checkpoint();
  // Commits the current state once the frames before `position` are durable.
  void commit_checkpoint(LogPosition position, Task on_committed);
  [[nodiscard]] uint64_t get_log_bytes() const {
    return writer_.get_appended_bytes() - checkpointed_log_bytes_;
  }

  StoreContext& context_;
  SegmentTable& segments_;
  Catalog& catalog_;
  LogWriter& writer_;
  Task handle_checkpoint_;
  LogReplay replay_;
  IndexTable<CheckpointRow> rows_;
  CheckpointRow checkpoint_;            // The last one that was started.
  SegmentId first_needed_segment_ = 0;  // Recovery reports a loss if this one is missing.
  uint64_t checkpointed_log_bytes_ = 0;
  bool is_running_ = false;
  bool is_committing_ = false;
  bool is_requested_ = false;
};

}  // namespace seamfs::store
