#pragma once

#include "shared/common/types.h"

namespace seamfs {

using StripeSetId = uint32_t;  // Counts from 0.
// The writer's session in the upper 32 bits, and its count of stripes in the lower. Never reused.
using StripeId = uint64_t;

inline constexpr uint32_t kMaxStripeSetCount = 1U << 24;
inline constexpr uint32_t kMaxDataCount = 16;
inline constexpr uint32_t kMaxParityCount = 4;
// A fragment is stored as one chunk: its bytes from position 0, and its stripe's manifest here.
inline constexpr uint64_t kManifestPosition = kChunkBytes - kMaxExtentBytes;
inline constexpr uint64_t kMaxFragmentBytes = kManifestPosition;

// Locates file bytes in one stored extent of a data fragment. Later writes may have covered a part
// of that extent, but its checksum still covers all of it.
struct StripeReference {
  StripeId stripe = 0;  // 0: no reference.
  StripeSetId set = 0;
  TargetId holder = 0;  // A hint. Repair may have rebuilt the fragment on another member.
  uint32_t fragment_index = 0;
  uint32_t position = 0;  // Of the stored extent, in the fragment.
  uint32_t stored_bytes = 0;
  uint32_t skipped_bytes = 0;  // Stored bytes before the visible part.
  uint32_t length = 0;         // Of the visible part.

  [[nodiscard]] ByteRange get_stored_range() const {
    return {position, uint64_t{position} + stored_bytes};
  }
  [[nodiscard]] ByteRange get_visible_range() const {
    const uint64_t begin = uint64_t{position} + skipped_bytes;
    return {begin, begin + length};
  }
  [[nodiscard]] bool is_valid() const {
    return stripe != 0 && length > 0 && fragment_index < kMaxDataCount &&
           stored_bytes <= kMaxExtentBytes && get_stored_range().end <= kMaxFragmentBytes &&
           get_stored_range().contains(get_visible_range());
  }
  bool operator==(const StripeReference&) const = default;
};

}  // namespace seamfs
