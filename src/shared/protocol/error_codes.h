#pragma once

#include <cerrno>

// Error codes with a meaning of their own between nodes. Their values are part of the protocol.
// None reaches an application.
namespace seamfs {

// A collector has closed the stripe, so the primary refuses references to it (S5).
inline constexpr int kStripeClosed = ETIME;
// The group stores several chunks of the range of a Close, so the sender bisects the range.
inline constexpr int kRangeHasSeveralChunks = E2BIG;
// The receiver had to load index rows. The request may be repeated at once.
inline constexpr int kIndexMiss = EINTR;
// The target refuses a fragment because its free space is reserved for other files (M10).
inline constexpr int kSpaceReserved = EDQUOT;

}  // namespace seamfs
