#pragma once

#include <deque>

#include "client/data/pattern_detector.h"

namespace seamfs::client {

// Finds the patterns that need more evidence than PatternDetector keeps: any periodic set of
// slots, and any fixed sequence of the parts of a record. Recording takes constant time. A search
// takes time in proportion to the history, so only a write without a lease should start one.
class WriteHistory {
 public:
  // Two periods of 64 channels with up to seven writes per record.
  static constexpr size_t kMaxWriteCount = 1024;

  void record_write(ByteRange range);

  // If the last writes repeat earlier ones at a constant distance, returns a pattern for each
  // contiguous range of the period that begins with the last write.
  [[nodiscard]] std::vector<WritePattern> find_periodic_patterns() const;
  // Returns the pattern of the last write alone, if it has more equally spaced predecessors than
  // chance explains. The order of the writes is irrelevant, as between independent programs.
  [[nodiscard]] std::optional<WritePattern> find_slot_pattern() const;

 private:
  [[nodiscard]] ByteRange get_write(size_t age) const { return writes_[writes_.size() - 1 - age]; }
  [[nodiscard]] size_t count_repeated_writes(size_t period, uint64_t stride) const;

  std::deque<ByteRange> writes_;  // The most recent is last.
};

}  // namespace seamfs::client
