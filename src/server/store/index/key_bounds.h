#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <utility>

namespace seamfs::store {

// Proves that the index lacks a row, without a lookup. It knows the highest key that was written in
// each range of 2^32 secondary keys. Such a range has the chunks of a file or the stripes of one
// session, so a new key is usually above that bound.
class KeyBounds {
 public:
  explicit KeyBounds(size_t max_range_count) : max_range_count_(max_range_count) {}

  // Declares that the index has no row whose primary key is `first_primary` or above.
  void start_tracking(uint64_t first_primary) { first_primary_ = first_primary; }

  void record_write(uint64_t primary, uint64_t secondary) {
    if (primary < first_primary_) return;
    uint64_t& bound = bounds_[{primary, secondary >> 32}];
    bound = std::max(bound, secondary);
    last_primary_ = std::max(last_primary_, primary);
    if (bounds_.size() <= max_range_count_) return;
    bounds_.clear();
    first_primary_ = last_primary_ + 1;
  }

  [[nodiscard]] bool may_contain(uint64_t primary, uint64_t secondary) const {
    if (primary < first_primary_) return true;
    const auto bound = bounds_.find({primary, secondary >> 32});
    return bound != bounds_.end() && secondary <= bound->second;
  }

 private:
  size_t max_range_count_;
  uint64_t first_primary_ = UINT64_MAX;
  uint64_t last_primary_ = 0;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, uint64_t> bounds_;
};

}  // namespace seamfs::store
