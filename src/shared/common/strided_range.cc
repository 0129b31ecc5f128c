#include "shared/common/strided_range.h"

#include "shared/common/arithmetic.h"

namespace seamfs {
namespace {

using Wide = unsigned __int128;

// Returns the smallest x with low <= (step * x) % modulus <= high, by Euclid's algorithm.
// Requires step < modulus and 0 < low <= high < modulus.
std::optional<uint64_t> find_multiple_in_interval(uint64_t step, uint64_t modulus, uint64_t low,
                                                  uint64_t high) {
  if (step == 0) return std::nullopt;
  const uint64_t without_wrap = divide_rounding_up(low, step);
  if (without_wrap * step <= high) return without_wrap;
  const auto wrap_count =
      find_multiple_in_interval(modulus % step, step, step - high % step, step - low % step);
  if (!wrap_count) return std::nullopt;
  return static_cast<uint64_t>((Wide{modulus} * *wrap_count + low + step - 1) / step);
}

// Returns the smallest x such that the `length` bytes at begin + x * stride overlap a slot of
// `other`, extended without end. Requires begin >= other.offset.
std::optional<uint64_t> count_strides_to_overlap(uint64_t begin, uint64_t length, uint64_t stride,
                                                 const StridedRange& other) {
  const uint64_t overlap_width = length + other.length - 1;
  const uint64_t last_byte_phase = (begin + length - 1 - other.offset) % other.stride;
  if (last_byte_phase < overlap_width) return 0;
  const uint64_t low = other.stride - last_byte_phase;
  return find_multiple_in_interval(stride % other.stride, other.stride, low,
                                   low + overlap_width - 1);
}

}  // namespace

bool StridedRange::is_valid() const {
  return length > 0 && length <= stride && stride <= kMaxFileBytes && count > 0 &&
         Wide{count - 1} * stride + offset + length <= kMaxFileBytes;
}

std::optional<ByteRange> StridedRange::find_first(ByteRange window) const {
  window = window.intersect(get_bounds());
  if (window.empty()) return std::nullopt;
  if (length == stride) return window;
  uint64_t index = (window.begin - offset) / stride;
  if (get_slot(index).end <= window.begin) ++index;
  const ByteRange overlap = get_slot(index).intersect(window);
  if (overlap.empty()) return std::nullopt;
  return overlap;
}

std::optional<uint64_t> StridedRange::find_first_common(const StridedRange& other,
                                                        ByteRange window) const {
  window = window.intersect(get_bounds()).intersect(other.get_bounds());
  const auto first_run = find_first(window);
  if (!first_run) return std::nullopt;
  if (const auto common = other.find_first(*first_run)) return common->begin;

  const auto second_run = find_first({first_run->end, window.end});
  if (!second_run) return std::nullopt;
  const auto stride_count = count_strides_to_overlap(second_run->begin, length, stride, other);
  if (!stride_count || *stride_count > (window.end - second_run->begin) / stride) {
    return std::nullopt;
  }
  const uint64_t begin = second_run->begin + *stride_count * stride;
  const auto common = other.find_first(window.intersect({begin, begin + length}));
  if (!common) return std::nullopt;
  return common->begin;
}

std::optional<ByteRange> LeaseRegion::find_first(ByteRange window) const {
  // The pattern is tested first: between interleaved writers it rejects without a tree lookup.
  while (const auto slot = pattern.find_first(window)) {
    const auto held = windows.find_first({slot->begin, window.end});
    if (!held) break;
    if (const auto run = pattern.find_first(*held)) return run;
    window.begin = held->end;
  }
  return std::nullopt;
}

std::optional<uint64_t> LeaseRegion::find_first_common(const StridedRange& other,
                                                       ByteRange window) const {
  while (const auto held = windows.find_first(window)) {
    if (const auto common = pattern.find_first_common(other, *held)) return common;
    window.begin = held->end;
  }
  return std::nullopt;
}

}  // namespace seamfs
