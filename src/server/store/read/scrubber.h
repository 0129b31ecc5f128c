#pragma once

#include "server/store/read/extent_scan.h"

namespace seamfs::store {

// Reads and verifies every stored extent at a limited rate, and reports the corrupt chunks. Its
// position, its schedule and the damaged segments survive a restart.
class Scrubber {
 public:
  Scrubber(StoreContext& context, SegmentTable& segments, Catalog& catalog, ExtentReader& reader)
      : context_(context),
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

  StoreContext& context_;
  SegmentTable& segments_;
  IndexTable<ScrubRow>& rows_;
  ScrubRow state_;
  std::optional<ScrubRow> saved_state_;
  ExtentScan scan_;
  Timer timer_;
  bool is_scrubbing_ = false;
  bool is_start_requested_ = false;
  uint64_t scrubbed_bytes_ = 0;
  uint64_t started_count_ = 0;
};

}  // namespace seamfs::store
