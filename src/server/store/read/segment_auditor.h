#pragma once

#include "server/store/read/extent_scan.h"

namespace seamfs::store {

// Verifies the live extents of the segments that are marked as damaged, and reports the corrupt
// chunks again and again, until all are repaired. Then it clears the mark.
class SegmentAuditor {
 public:
  SegmentAuditor(StoreContext& context, SegmentTable& segments, Catalog& catalog,
                 ExtentReader& reader)
      : context_(context),
        segments_(segments),
        scan_(context, segments, catalog, reader),
        timer_(context.runtime) {}

  // Starts a pass over the damaged segments, unless one is in progress.
  void start_pass();

 private:
  void start_next_segment(SegmentId first);
  void run_step(SegmentTable::Damage damage);

  StoreContext& context_;
  SegmentTable& segments_;
  ExtentScan scan_;
  Timer timer_;
  bool is_running_ = false;
};

}  // namespace seamfs::store
