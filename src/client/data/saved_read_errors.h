#pragma once

#include <string_view>

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

// Both errors of a waiting read are ETIMEDOUT. Only the first says anything about the range.
// python/seamfs/file.py also distinguishes them by this prefix.
inline constexpr std::string_view kUnsavedRangePrefix = "range not saved";

inline Status make_unsaved_range_error(ByteRange range) {
  return make_error(ETIMEDOUT, "{} before the timeout: offset={} length={}", kUnsavedRangePrefix,
                    range.begin, range.size());
}

inline Status make_no_reply_error(ByteRange range) {
  return make_error(ETIMEDOUT, "no reply from the servers before the timeout: offset={} length={}",
                    range.begin, range.size());
}

inline bool is_no_reply_error(const Error& error) {
  return error.code == ETIMEDOUT && !error.message.starts_with(kUnsavedRangePrefix);
}

}  // namespace seamfs
