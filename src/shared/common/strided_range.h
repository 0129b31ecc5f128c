#pragma once

#include <optional>

#include "shared/common/range_set.h"
#include "shared/common/types.h"

namespace seamfs {

// `count` slots of `length` bytes. Slot i begins at offset + i * stride.
struct StridedRange {
  uint64_t offset = 0;
  uint64_t length = 0;
  uint64_t stride = 0;
  uint64_t count = 0;

  static StridedRange from_range(ByteRange range) {
    return {range.begin, range.size(), range.size(), 1};
  }

  // True if 0 < length <= stride, count > 0 and every slot ends at or below kMaxFileBytes.
  // The other methods require it.
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] ByteRange get_slot(uint64_t index) const {
    return {offset + index * stride, offset + index * stride + length};
  }
  [[nodiscard]] ByteRange get_bounds() const { return {offset, get_slot(count - 1).end}; }
  // Returns the lowest contiguous run of slot bytes in `window`, cropped to `window`.
  [[nodiscard]] std::optional<ByteRange> find_first(ByteRange window) const;
  // Returns the lowest offset in `window` that both patterns contain. Exact, in logarithmic time.
  [[nodiscard]] std::optional<uint64_t> find_first_common(const StridedRange& other,
                                                          ByteRange window) const;
  bool operator==(const StridedRange&) const = default;
};

// The bytes of one lease: those of `pattern` that lie in `windows`. A release erases a range
// from `windows`, so that client and server compute the same remainder.
struct LeaseRegion {
  StridedRange pattern;
  RangeSet windows;

  // Returns the lowest contiguous run of leased bytes in `window`, cropped to `window`.
  [[nodiscard]] std::optional<ByteRange> find_first(ByteRange window) const;
  // Returns the lowest offset in `window` that this region and `other` both contain.
  [[nodiscard]] std::optional<uint64_t> find_first_common(const StridedRange& other,
                                                          ByteRange window) const;
  [[nodiscard]] bool contains(ByteRange range) const { return find_first(range) == range; }
  [[nodiscard]] bool overlaps(ByteRange range) const { return find_first(range).has_value(); }
  [[nodiscard]] bool empty() const { return !overlaps(kWholeFile); }
};

}  // namespace seamfs
