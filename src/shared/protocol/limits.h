#pragma once

#include <chrono>
#include <cstddef>

// The limits of the variable-length fields that a client sends to the manager. Clients check them
// too, because the manager closes a connection that carries an oversized request.
namespace seamfs {

inline constexpr size_t kMaxNameBytes = 255;
inline constexpr size_t kMaxSymlinkBytes = 4095;
inline constexpr size_t kMaxNodeNameBytes = 255;
inline constexpr int kMaxListedSessions = 2000;
inline constexpr int kMaxReportedOpenFiles = 256;  // In a removal.
inline constexpr int kMaxReportedWriters = 256;    // In a renewal.
// The rates and latencies of a ClientActivity cover this time, and expire after it.
inline constexpr auto kActivityWindow = std::chrono::seconds(5);

}  // namespace seamfs
