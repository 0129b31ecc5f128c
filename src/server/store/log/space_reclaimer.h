#pragma once

#include "server/store/log/checkpointer.h"
#include "server/store/read/extent_scan.h"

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
  void handle_checkpoint();

  [[nodiscard]] DiskSpace get_space() const;
  // True if more than the reserve is free or can be reclaimed after `queued_bytes` are written.
  [[nodiscard]] bool has_space(uint64_t queued_bytes) const {
    return get_available_bytes(queued_bytes) > 0;
  }
  // These return TargetSpace::available_bytes and TargetSpace::preallocated_bytes.
  [[nodiscard]] uint64_t get_admissible_bytes(uint64_t queued_bytes) const;
  [[nodiscard]] uint64_t get_preallocated_bytes(uint64_t queued_bytes) const;
  // True if only the reserve is free and reclamation will change that. Hastens it.
  [[nodiscard]] bool must_wait_for_space();
  [[nodiscard]] uint64_t get_compacted_bytes() const { return compacted_bytes_; }

 private:
  [[nodiscard]] uint64_t get_available_bytes(uint64_t queued_bytes) const;
  [[nodiscard]] uint64_t get_reserve_bytes(const DiskSpace& space) const;
  [[nodiscard]] bool is_space_low() const;
  [[nodiscard]] uint64_t get_reclaimable_bytes() const;
  [[nodiscard]] bool has_spare_segment() const;
  void free_dead_segments();
  void run_deletion_step();
  void start_compaction();
  void run_compaction_step(SegmentId source);
  void relocate_extent(const ExtentScan::LiveExtent& live);

  StoreContext& context_;
  SegmentTable& segments_;
  Catalog& catalog_;
  LogWriter& writer_;
  ExtentScan scan_;
  Checkpointer& checkpointer_;
  Timer deletion_timer_;
  Timer compaction_timer_;
  bool is_deleting_ = false;
  bool is_compacting_ = false;
  // Since when writes have waited for space without a checkpoint completing.
  std::optional<TimePoint> wait_start_time_;
  uint64_t compacted_bytes_ = 0;
};

}  // namespace seamfs::store
