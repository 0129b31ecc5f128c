#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "shared/common/range_set.h"

namespace seamfs::copy {

// All three are part of the stored format, and each is aligned to its size.
inline constexpr uint64_t kBlockBytes = 256 * kKiB;  // Has one checksum.
inline constexpr uint64_t kPieceBytes = 16 * kMiB;   // One transfer, and one part in S3.
inline constexpr uint64_t kSegmentBytes = kGiB;      // Has one record, and belongs to one shard.

// Returns the aligned range of `unit` bytes that contains `offset`.
constexpr ByteRange get_unit_range(uint64_t offset, uint64_t unit) {
  return {offset / unit * unit, offset / unit * unit + unit};
}

// Returns the smallest aligned range that contains the non-empty `range`.
constexpr ByteRange align_range(ByteRange range, uint64_t unit) {
  return {get_unit_range(range.begin, unit).begin, get_unit_range(range.end - 1, unit).end};
}

// Returns the aligned ranges of `unit` bytes that overlap `ranges`, cropped to `window`.
std::vector<ByteRange> list_units(const RangeSet& ranges, uint64_t unit,
                                  ByteRange window = kWholeFile);
void insert_ranges(const RangeSet& ranges, RangeSet& output);

// Up to kPieceBytes of a file, in a buffer that it does not own. Holes are zeros in the buffer.
struct Piece {
  ByteRange range;
  std::byte* buffer = nullptr;
  RangeSet written;

  [[nodiscard]] std::span<std::byte> get_bytes(ByteRange part) const;
  [[nodiscard]] std::string_view get_string(ByteRange part) const;
  [[nodiscard]] bool is_zero(ByteRange part) const;
  void fill_holes() const;
};

}  // namespace seamfs::copy
