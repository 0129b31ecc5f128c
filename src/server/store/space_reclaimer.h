#pragma once

#include <deque>

#include "server/store/checkpointer.h"
#include "server/store/chunk_batch.h"

namespace seamfs::store {

// Accounts for disk space and reclaims it in small steps: erases the chunks of deleted files,
// and compacts segments by copying their live bytes to the tail of the log.
class SpaceReclaimer {
 public:
  SpaceReclaimer(StoreContext& context, SegmentTable& segments, Catalog& catalog, LogWriter& writer,
                 ExtentReader& reader, Checkpointer& checkpointer);

  // Starts deletion and compaction if they are idle and have work.
  void resume_reclamation();
  void resume_deletion();

  [[nodiscard]] DiskSpace get_space() const;
  // True if more than `reserve_count` times the reserve is free.
  [[nodiscard]] bool has_space(uint64_t reserve_count = 1) const;
  [[nodiscard]] uint64_t get_compacted_bytes() const { return compacted_bytes_; }

 private:
  [[nodiscard]] bool is_space_low() const { return !has_space(2); }
  void run_deletion_step();
  void start_compaction();
  void run_compaction_step();
  void finish_compaction_step(const ChunkBatch& batch, const ExtentReader::Payloads& payloads);
  void relocate_extent(RowKey key, const ExtentLocation& location, const Buffer& payload);

  StoreContext& context_;
  SegmentTable& segments_;
  Catalog& catalog_;
  LogWriter& writer_;
  ExtentReader& reader_;
  Checkpointer& checkpointer_;
  Timer deletion_timer_;
  Timer compaction_timer_;
  std::optional<SegmentId> source_segment_;  // The one that is being compacted.
  std::deque<RowKey> source_chunks_;
  uint64_t compacted_bytes_ = 0;
};

}  // namespace seamfs::store
