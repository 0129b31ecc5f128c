#include "client/data/poll_detector.h"

namespace seamfs::client {
namespace {

// Far below kMaxBatchDelay. So a thread that polls many writers in turn waits for one batch, and
// then reads the others' records at once.
constexpr Duration kMaxPollInterval = std::chrono::milliseconds(250);
// A range that is forgotten costs its writer one early flush.
constexpr size_t kMaxRangeCount = 4096;

}  // namespace

void PollDetector::record_read(TimePoint now, ByteRange range, bool has_found_data) {
  if (has_found_data) {
    miss_times_.erase({range.begin, range.end});
    return;
  }
  if (miss_times_.size() >= kMaxRangeCount) miss_times_.clear();
  miss_times_[{range.begin, range.end}] = now;
}

bool PollDetector::is_poll(TimePoint now, ByteRange range) const {
  const auto entry = miss_times_.find({range.begin, range.end});
  return entry != miss_times_.end() && now <= entry->second + kMaxPollInterval;
}

}  // namespace seamfs::client
