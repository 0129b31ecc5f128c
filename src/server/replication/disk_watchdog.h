#pragma once

#include <algorithm>
#include <utility>

#include "server/store/store.h"
#include "shared/common/failure_timeouts.h"

namespace seamfs::replication {

// Tells a hung disk from one with a long queue.
class DiskWatchdog {
 public:
  explicit DiskWatchdog(FailureTimeouts timeouts) : timeouts_(timeouts) {}

  // `elapsed` is the time for which this process has run since the previous call. An operation is
  // also old after a pause of the process, so only that time counts.
  bool detect_stall(const StoreStatistics& statistics, Duration elapsed) {
    const uint64_t write_count = statistics.disk_writes.write_count;
    const bool has_written = std::exchange(write_count_, write_count) != write_count;
    pending_time_ = std::min(pending_time_ + elapsed, statistics.oldest_pending_age);
    stall_time_ = has_written ? Duration() : std::min(stall_time_ + elapsed, pending_time_);
    // Concurrent writes share the disk, so all of them may complete only at the end.
    const auto concurrent_mib =
        static_cast<int64_t>(std::min(statistics.pending_bytes, kMaxConcurrentBytes) / kMiB);
    return stall_time_ > timeouts_.extend(kStallTimeout + concurrent_mib * kTimeoutPerMib) ||
           pending_time_ > timeouts_.extend(kReadTimeout);
  }

 private:
  static constexpr Duration kStallTimeout = std::chrono::seconds(5);
  static constexpr Duration kTimeoutPerMib = std::chrono::milliseconds(500);
  static constexpr uint64_t kMaxConcurrentBytes = 16 * kMiB;
  // For reads, which may wait behind writes that keep completing.
  static constexpr Duration kReadTimeout = std::chrono::seconds(60);

  const FailureTimeouts timeouts_;
  uint64_t write_count_ = 0;
  Duration pending_time_{};
  Duration stall_time_{};  // With an operation pending and no write completed.
};

}  // namespace seamfs::replication
