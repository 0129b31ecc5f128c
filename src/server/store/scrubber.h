#pragma once

#include <deque>

#include "server/store/chunk_batch.h"

namespace seamfs::store {

// Reads and verifies every stored extent at a limited rate, and reports the corrupt chunks.
class Scrubber {
 public:
  Scrubber(StoreContext& context, Catalog& catalog, ExtentReader& reader)
      : context_(context), catalog_(catalog), reader_(reader), timer_(context.runtime) {}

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
  Catalog& catalog_;
  ExtentReader& reader_;
  Timer timer_;
  bool is_scrubbing_ = false;
  std::deque<RowKey> chunks_;
  RowKey next_key_;  // The first that has not been put into `chunks_`.
  uint64_t scrubbed_bytes_ = 0;
};

}  // namespace seamfs::store
