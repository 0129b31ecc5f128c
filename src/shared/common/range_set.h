#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "shared/common/types.h"

namespace seamfs {

// A set of integers, kept as disjoint, non-adjacent ranges. Not thread-safe.
class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(ByteRange range) { insert(range); }

  void insert(ByteRange range);
  void erase(ByteRange range);

  [[nodiscard]] bool empty() const { return begin_by_end_.empty(); }
  [[nodiscard]] size_t get_range_count() const { return begin_by_end_.size(); }
  // Returns the smallest range that contains the set.
  [[nodiscard]] ByteRange get_bounds() const;
  [[nodiscard]] bool contains(ByteRange range) const;
  [[nodiscard]] bool contains_value(uint64_t value) const { return contains({value, value + 1}); }
  [[nodiscard]] bool overlaps(ByteRange range) const { return find_first(range).has_value(); }
  // Returns the lowest range of the set that overlaps `window`, cropped to `window`.
  [[nodiscard]] std::optional<ByteRange> find_first(ByteRange window) const;
  // Returns the parts of `window` that are in the set, ascending.
  [[nodiscard]] std::vector<ByteRange> list_ranges(ByteRange window = {0, UINT64_MAX}) const;
  // Returns the parts of `window` that are not in the set, ascending.
  [[nodiscard]] std::vector<ByteRange> list_gaps(ByteRange window) const;

  bool operator==(const RangeSet&) const = default;

 private:
  absl::btree_map<uint64_t, uint64_t> begin_by_end_;
};

}  // namespace seamfs
