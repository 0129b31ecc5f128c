#pragma once

#include "server/store/extent_scan.h"

namespace seamfs::store {

// Reads and verifies every stored extent at a limited rate, and reports the corrupt chunks.
class Scrubber {
 public:
  Scrubber(StoreContext& context, SegmentTable& segments, Catalog& catalog, ExtentReader& reader)
      : context_(context), scan_(context, segments, catalog, reader), timer_(context.runtime) {}

  // Schedules the first periodic scrub at a random point of the interval, so that the servers
  // do not scrub together and restarts do not postpone it forever.
  void schedule_first_scrub();
  // Starts a scrub, or makes the one in progress start over.
  void start_scrub();

  [[nodiscard]] bool is_scrubbing() const { return is_scrubbing_; }
  [[nodiscard]] uint64_t get_scrubbed_bytes() const { return scrubbed_bytes_; }

 private:
  void schedule_scrub(Duration delay);
  void schedule_step(Duration delay);
  void run_step();

  StoreContext& context_;
  ExtentScan scan_;
  Timer timer_;
  bool is_scrubbing_ = false;
  bool is_start_requested_ = false;
  uint64_t scrubbed_bytes_ = 0;
};

}  // namespace seamfs::store
