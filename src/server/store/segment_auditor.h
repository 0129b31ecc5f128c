#pragma once

#include "server/store/chunk_batch.h"

namespace seamfs::store {

// Verifies the live extents of the segments that are marked as damaged, and reports the corrupt
// chunks again and again, until all are repaired. Then it clears the mark.
class SegmentAuditor {
 public:
  SegmentAuditor(StoreContext& context, SegmentTable& segments, Catalog& catalog,
                 ExtentReader& reader)
      : context_(context),
        segments_(segments),
        catalog_(catalog),
        reader_(reader),
        timer_(context.runtime) {}

  // Starts a pass over the damaged segments, unless one is in progress.
  void start_pass();

 private:
  void start_next_segment();
  void run_step();

  StoreContext& context_;
  SegmentTable& segments_;
  Catalog& catalog_;
  ExtentReader& reader_;
  Timer timer_;
  std::optional<SegmentTable::Damage> damage_;  // Of the segment in progress.
  std::deque<RowKey> chunks_;
};

}  // namespace seamfs::store
