#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "shared/common/types.h"

namespace seamfs {

// Counts durations in buckets that are at most 3.2% wide. Not thread-safe.
class LatencyHistogram {
 public:
  static constexpr size_t kSubBucketBits = 5;
  static constexpr size_t kMaxBucketCount = (65 - kSubBucketBits) << kSubBucketBits;

  struct Bucket {
    uint64_t upper_bound_ns = 0;  // Inclusive.
    uint64_t count = 0;
  };

  static constexpr size_t get_bucket_index(uint64_t duration_ns) {
    const size_t shift = std::bit_width(duration_ns >> (kSubBucketBits + 1));
    return (shift << kSubBucketBits) + (duration_ns >> shift);
  }
  static constexpr uint64_t get_upper_bound_ns(size_t index) {
    const size_t shift = std::max<size_t>(index >> kSubBucketBits, 1) - 1;
    return ((index - (shift << kSubBucketBits) + 1) << shift) - 1;
  }

  void record_duration(Duration duration) {
    const size_t index = get_bucket_index(std::chrono::nanoseconds(duration).count());
    if (index >= counts_.size()) counts_.resize(index + 1);
    ++counts_[index];
    ++count_;
    sum_ += duration;
  }

  [[nodiscard]] uint64_t get_count() const { return count_; }
  [[nodiscard]] Duration get_sum() const { return sum_; }
  // Returns the buckets that are not empty, ascending.
  [[nodiscard]] std::vector<Bucket> list_buckets() const {
    std::vector<Bucket> buckets;
    for (size_t index = 0; index < counts_.size(); ++index) {
      if (counts_[index] > 0) buckets.push_back({get_upper_bound_ns(index), counts_[index]});
    }
    return buckets;
  }

 private:
  std::vector<uint64_t> counts_;
  uint64_t count_ = 0;
  Duration sum_{};
};

}  // namespace seamfs
