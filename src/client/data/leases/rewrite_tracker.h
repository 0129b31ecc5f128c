#pragma once

#include <deque>
#include <optional>

#include "shared/common/range_set.h"

namespace seamfs::client {

// Finds the bytes that this client writes repeatedly, so that it keeps their leases (L2).
class RewriteTracker {
 public:
  // Records a write that had to wait for a lease. Returns a range that is no longer kept, if the
  // limit was reached.
  std::optional<ByteRange> record_unleased_write(ByteRange range) {
    if (!written_.contains(range)) {
      if (written_.get_range_count() >= kMaxRangeCount) written_ = {};
      written_.insert(range);
      return std::nullopt;
    }
    kept_.insert(range);
    kept_order_.push_back(range);
    if (kept_order_.size() <= kMaxRangeCount) return std::nullopt;
    const ByteRange oldest = kept_order_.front();
    kept_order_.pop_front();
    kept_.erase(oldest);
    return oldest;
  }
  // Another node writes `range` too, so keeping it would only cause revokes.
  void erase_range(ByteRange range) {
    written_.erase(range);
    kept_.erase(range);
  }
  [[nodiscard]] const RangeSet& get_kept_ranges() const { return kept_; }

 private:
  static constexpr size_t kMaxRangeCount = 1024;

  RangeSet written_;
  RangeSet kept_;
  std::deque<ByteRange> kept_order_;
};

}  // namespace seamfs::client
