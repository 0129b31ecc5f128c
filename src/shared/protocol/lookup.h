#pragma once

#include "shared/common/types.h"
#include "shared/protocol/data.pb.h"

namespace seamfs {

inline constexpr int kMaxLookupRangeCount = 1024;
inline constexpr Duration kLookupLeaseDuration = std::chrono::milliseconds(500);

inline ByteRange get_lookup_range(const wire::LookupRequest& lookup, int index) {
  return {lookup.offsets(index), lookup.offsets(index) + lookup.lengths(index)};
}

}  // namespace seamfs
