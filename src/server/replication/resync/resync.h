#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "server/replication/commit/group_log.h"
#include "server/replication/resync/listing.h"
#include "shared/common/callback_scope.h"

namespace seamfs::replication {

// Makes a backup's copy equal to the primary's while mutations continue (R5). It compares the
// copies page by page and sends the chunks that differ. Pages, copies and mutations share one
// ordered stream, so a chunk that was equal once stays equal. It begins with the regions that have
// changed since the backup's last commit, so that the full listing can skip the files. At the end
// it compares each file's totals, and copies a file whole if they differ. If they still do, it
// looks up every chunk of the file, after which the byte count is not needed as evidence (D3).
class Resync {
 public:
  // `on_finished` runs when the backup will equal the local copy after what has been sent.
  Resync(ReplicationContext& context, const GroupLog& log, const CopyState& backup, Route route,
         Task on_finished);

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
  // The files whose totals differed even after all their listed chunks were copied.
  [[nodiscard]] const std::set<InodeId>& get_inconsistent_inodes() const {
    return inconsistent_inodes_;
  }

 private:
  // Copies that were started together. The step runs until all of them are durable.
  struct CopyStep {
    std::optional<TimePoint> inline_send_time;  // Of the last copy with inline bytes.
  };
  using StepPointer = std::shared_ptr<CopyStep>;
  // A read of a chunk that will be copied. Writes to the chunk follow the copy.
  struct ChunkRead {
    StepPointer step;
    std::vector<LogEntry> held_writes;
    bool is_truncated = false;
  };
  struct FileLookups {
    RangeSet indexes;           // Of the chunks that remain to be looked up.
    bool is_by_bucket = false;  // The next listing adds the indexes.
  };
  enum class Phase { kChanges, kListing, kTotals };

  [[nodiscard]] bool must_skip_writes() const;
  void forward_chunk_entry(const LogEntry& entry);
  [[nodiscard]] bool can_compare_page() const;
  void move_to_next_change();
  void send_page();
  void send_totals();
  void finish_phase();
  void plan_lookups(InodeId inode);
  void plan_bucket_lookups(InodeId inode, uint64_t chunk_index);
  void queue_lookups();
  void load_reference_page();
  void send_reference_page();
  StepPointer add_copy_step();
  void read_inline_chunks();
  void read_chunk(ChunkId chunk, StepPointer step);
  void finish_read(ChunkId chunk, const Result<ChunkData>& data);
  void send_copy(ChunkId chunk, const ChunkData& data, StepPointer step);
  void repair_chunk(ChunkId chunk);
  void add_pending_chunk(ChunkId chunk);
  void finish_step();

  ReplicationContext& context_;
  const Route route_;
  Task on_finished_;
  Phase phase_ = Phase::kListing;
  // Except in kChanges, the copies are equal below it, but for the chunks listed here.
  ListingKey cursor_;
  std::set<ListingKey> changed_regions_;
  bool has_unsent_changes_ = false;  // They would make the digests of their files differ.
  bool is_comparing_ = false;
  bool is_loading_references_ = false;
  Timer retry_timer_{context_.runtime};
  std::set<InodeId> recopied_inodes_;   // In this pass.
  std::set<InodeId> differing_inodes_;  // According to this pass's totals.
  std::set<InodeId> inconsistent_inodes_;
  wire::FileTotalsPage sent_totals_;
  std::pair<InodeId, std::string> sent_file_metadata_;  // With the last copy.
  std::map<InodeId, FileLookups> lookups_;              // Complete files stay, without indexes.
  std::set<ChunkId> pending_chunks_;
  // No page of references could take these. The values estimate the bytes to send.
  std::map<ChunkId, uint64_t> unread_chunks_;
  std::map<ChunkId, ChunkRead> reads_;
  std::set<ChunkId> chunks_in_repair_;
  std::set<ChunkId> unrepaired_chunks_;
  std::deque<StepPointer> sent_copies_;  // One for each copy that is not durable yet.
  std::vector<std::weak_ptr<CopyStep>> copy_steps_;
  bool is_urgent_ = false;
  bool is_backup_full_ = false;
  CallbackScope scope_;
};

}  // namespace seamfs::replication
