#pragma once

#include "server/store/read/extent_scan.h"

namespace seamfs::store {

// Reads and verifies every stored extent, and reports the corrupt chunks. It yields to writes. Its
// position, its schedule and the damaged segments survive a restart.
class Scrubber {
 public:
  Scrubber(StoreContext& context, SegmentTable& segments, Catalog& catalog, ExtentReader& reader,
           const LogWriter& writer)
      : context_(context),
        writer_(writer),
        segments_(segments),
        rows_(catalog.get_scrub_rows()),
        scan_(context, segments, catalog, reader),
        timer_(context.runtime) {}

  // May block, so it precedes recovery. resume_scrub() follows recovery.
  void load_state();
  void resume_scrub();
  // The state becomes durable with the next checkpoint.
  void save_state();
  // Starts a scrub, or makes the one in progress start over.
  void start_scrub();

  [[nodiscard]] bool is_scrubbing() const { return is_scrubbing_; }
  [[nodiscard]] uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }
  [[nodiscard]] uint64_t get_started_count() const { return started_count_; }

 private:
  void schedule_scrub(Duration delay);
  void schedule_step(Duration delay);
  void run_step();
  Duration compute_pause(uint64_t cost_bytes, Duration step_duration);

  StoreContext& context_;
  const LogWriter& writer_;
  SegmentTable& segments_;
  IndexTable<ScrubRow>& rows_;
  ScrubRow state_;
  std::optional<ScrubRow> saved_state_;
  ExtentScan scan_;
  Timer timer_;
  bool is_scrubbing_ = false;
  bool is_start_requested_ = false;
  uint64_t write_count_ = 0;  // Of the log, at the end of the last step.
  uint64_t scrubbed_bytes_ = 0;
  uint64_t started_count_ = 0;
};

}  // namespace seamfs::store
