#pragma once

#include <algorithm>
#include <chrono>
#include <compare>
#include <cstdint>

namespace seamfs {

// Identifiers have the integer types of their wire fields. Except for GroupId, ServerId and
// TargetId, which count from 0, the value 0 means "none".
using InodeId = uint64_t;
using SessionId = uint64_t;
using GroupId = uint32_t;
using ServerId = uint32_t;
using TargetId = uint32_t;  // One disk of a server.
using Revision = uint64_t;  // Position in the control-plane log.

inline constexpr uint32_t kServerIdCount = 65'536;
inline constexpr uint32_t kMaxDisksPerServer = 64;

// Part of the stored format. A server's first disk has the server's ID.
constexpr TargetId make_target_id(ServerId server, uint32_t disk_index) {
  return server + disk_index * kServerIdCount;
}
constexpr ServerId get_server_id(TargetId target) { return target % kServerIdCount; }
constexpr uint32_t get_disk_index(TargetId target) { return target / kServerIdCount; }

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

inline constexpr InodeId kRootInode = 1;
inline constexpr uint64_t kChunkBytes = kMiB;
inline constexpr uint64_t kMaxExtentBytes = 64 * kKiB;  // The unit that one checksum covers.
inline constexpr uint64_t kMaxFileBytes = uint64_t{1} << 62;

// The half-open interval [begin, end).
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  [[nodiscard]] constexpr bool empty() const { return begin >= end; }
  [[nodiscard]] constexpr uint64_t size() const { return empty() ? 0 : end - begin; }
  [[nodiscard]] constexpr bool contains(ByteRange other) const {
    return begin <= other.begin && other.end <= end;
  }
  // The result is empty() if the ranges are disjoint.
  [[nodiscard]] constexpr ByteRange intersect(ByteRange other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  [[nodiscard]] constexpr bool overlaps(ByteRange other) const { return !intersect(other).empty(); }
  auto operator<=>(const ByteRange&) const = default;
};

inline constexpr ByteRange kWholeFile{0, kMaxFileBytes};

constexpr uint64_t get_chunk_index(uint64_t offset) { return offset / kChunkBytes; }
constexpr ByteRange get_chunk_range(uint64_t chunk_index) {
  return {chunk_index * kChunkBytes, (chunk_index + 1) * kChunkBytes};
}

}  // namespace seamfs
