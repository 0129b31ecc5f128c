#pragma once

#include <optional>
#include <vector>

#include "shared/common/types.h"

namespace seamfs::client {

// Slots of `length` bytes at offset + i * stride, without end.
struct SlotPattern {
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t stride = 0;

  [[nodiscard]] bool is_sequential() const { return length == stride; }
  [[nodiscard]] ByteRange get_first_slot() const { return {offset, offset + length}; }
  bool operator==(const SlotPattern&) const = default;
};

// Finds a strided or sequential pattern in the recent writes to a file (L1). Adjacent writes
// are merged into runs first, so a header and its samples count as one record.
class PatternDetector {
 public:
  void record_write(ByteRange range);

  // Returns the pattern that the last write continues. Its offset is that of the last write's
  // run. Needs three equally spaced runs, in any order and with other writes in between.
  [[nodiscard]] std::optional<SlotPattern> find_strided_pattern() const;
  // Returns a pattern that begins with the last write, if that has extended a long run.
  [[nodiscard]] std::optional<SlotPattern> find_sequential_pattern() const;
  // Returns the extent of the record that the last write begins, judging by the earlier runs that
  // began with a write of the same size. If their lengths vary, `may_overestimate` selects the
  // longest instead of the shortest.
  [[nodiscard]] ByteRange predict_record(ByteRange last_write, bool may_overestimate) const;

 private:
  struct Run {
    ByteRange range;
    ByteRange first_write;
    uint64_t write_count = 1;
    uint64_t last_write_bytes = 0;
    uint64_t equal_write_count = 1;  // Consecutive writes of last_write_bytes.
  };

  std::vector<Run> runs_;  // The most recently written is last.
};

}  // namespace seamfs::client
