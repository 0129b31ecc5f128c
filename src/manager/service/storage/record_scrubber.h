#pragma once

#include "manager/service/storage/store_scanner.h"

namespace seamfs {

// Scans the store of a serving leader, so that damaged copies are repaired, and gives the records
// of earlier formats their checksums and split keys (M6). The first scan of a term is the backup's.
class RecordScrubber {
 public:
  explicit RecordScrubber(ControlState& state)
      : state_(state), scrub_generation_(state.head.finished_scrub_generation()) {}

  // Called in each step of the leader.
  void advance_scrub();

 private:
  void start_scan_if_due();
  void handle_page(const std::vector<KeyValue>& records);

  ControlState& state_;
  std::optional<StoreScanner> scanner_;
  bool is_page_pending_ = false;
  uint64_t scrub_generation_;  // At the start of the latest scan.
  TimePoint last_start_time_;  // An active time.
};

}  // namespace seamfs
