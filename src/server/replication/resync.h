#pragma once

#include <map>
#include <memory>
#include <set>

#include "server/replication/context.h"
#include "server/replication/listing.h"

namespace seamfs::replication {

// Makes a backup's copy equal to the primary's while mutations continue (R5). It compares the
// copies page by page and sends the chunks that differ. Pages, copies and mutations share one
// ordered stream, so a chunk that was equal once stays equal. Must be owned by a shared_ptr.
class Resync : public std::enable_shared_from_this<Resync> {
 public:
  // `on_finished` runs when the backup will equal the local copy after what has been sent.
  Resync(ReplicationContext& context, Route route, Task on_finished);

  void forward_entry(const LogEntry& entry);
  Status handle_difference(const wire::ListingDifference& difference);
  Status handle_refused_copy(const wire::ChunkAddress& address);
  Status finish_copy();
  // `is_urgent`: the group cannot serve without a resync.
  void set_conditions(bool is_urgent, bool is_backup_full);

  // Starts a comparison or a copy. Returns false if there is nothing to start now.
  bool start_step();
  [[nodiscard]] size_t get_running_step_count() const;
  [[nodiscard]] size_t get_pending_chunk_count() const;
  [[nodiscard]] bool is_urgent() const { return is_urgent_; }
  // The chunks that could be neither read nor repaired so far.
  [[nodiscard]] const std::set<ChunkId>& get_unrepaired_chunks() const {
    return unrepaired_chunks_;
  }

 private:
  // A read of a chunk that will be copied. Writes to the chunk follow the copy.
  struct ChunkRead {
    std::vector<LogEntry> held_writes;
    bool is_truncated = false;
  };

  // Runs `task` once `queries` need no disk, unless this resync has ended by then.
  void run_when_loaded(Task queries, Task task);
  void send_page();
  void read_chunk(ChunkId chunk);
  void send_copy(ChunkId chunk, const Result<ChunkData>& data);
  void repair_chunk(ChunkId chunk);
  void add_pending_chunk(ChunkId chunk);
  void finish_step();

  ReplicationContext& context_;
  const Route route_;
  Task on_finished_;
  ListingKey cursor_;  // The copies are equal below it, except for the chunks listed here.
  bool is_comparing_ = false;
  std::set<ChunkId> pending_chunks_;
  std::map<ChunkId, ChunkRead> reads_;
  std::set<ChunkId> chunks_in_repair_;
  std::set<ChunkId> unrepaired_chunks_;
  std::deque<TimePoint> copy_send_times_;  // Of the copies that are not yet durable.
  bool is_urgent_ = false;
  bool is_backup_full_ = false;
};

}  // namespace seamfs::replication
