#pragma once

#include "shared/common/version.h"

namespace seamfs {

// The version of a fragment's chunk has the set's epoch, and these bytes in its sequence.
enum class ShapeField { kIndex = 0, kDataCount = 1, kParityCount = 2 };

constexpr uint32_t get_shape_field(Version version, ShapeField field) {
  return static_cast<uint8_t>(version.sequence >> 8 * static_cast<int>(field));
}

// The hashes of a stripe's fragments sum to 0 if each index occurs equally often and none is
// corrupt. Part of the disk format and of the wire format.
constexpr uint64_t hash_fragment(uint64_t stripe, Version version, bool is_corrupt = false) {
  const auto mix_bits = [](uint64_t value) {
    for (int round = 0; round < 3; ++round) value = (value ^ value >> 31) * 0x9e3779b97f4a7c15 + 1;
    return value;
  };
  const uint32_t index = get_shape_field(version, ShapeField::kIndex);
  const uint32_t width = get_shape_field(version, ShapeField::kDataCount) +
                         get_shape_field(version, ShapeField::kParityCount);
  const uint32_t next_index = index + 1 == width && !is_corrupt ? 0 : index + 1;
  const uint64_t seed = mix_bits(stripe);
  return mix_bits(seed + index) - mix_bits(seed + next_index) + (is_corrupt ? seed : 0);
}

}  // namespace seamfs
