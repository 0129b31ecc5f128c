#pragma once

#include <deque>

#include "client/data/prefetch/pattern_detector.h"

namespace seamfs::client {

// Finds the patterns that need more evidence than PatternDetector keeps: any periodic set of
// slots, and any fixed sequence of the parts of a record. Recording takes constant time. A search
// takes time in proportion to the history, so only an access that no known pattern predicts should
// start one.
class AccessHistory {
 public:
  // Two periods of 64 channels with up to seven accesses per record.
  static constexpr size_t kMaxAccessCount = 1024;

  void record_access(ByteRange range);

  // If the last accesses repeat earlier ones at a constant distance, returns a pattern for each
  // contiguous range of the period that begins with the last access.
  [[nodiscard]] std::vector<SlotPattern> find_periodic_patterns() const;
  // Returns the pattern of the last access alone, if it has more equally spaced predecessors than
  // chance explains. The order of the accesses is irrelevant, as between independent programs.
  [[nodiscard]] std::optional<SlotPattern> find_slot_pattern() const;

 private:
  [[nodiscard]] ByteRange get_access(size_t age) const {
    return accesses_[accesses_.size() - 1 - age];
  }
  [[nodiscard]] size_t count_repeated_accesses(size_t period, uint64_t stride) const;
  [[nodiscard]] bool is_irregular(size_t access_count) const;

  std::deque<ByteRange> accesses_;  // The most recent is last.
};

}  // namespace seamfs::client
