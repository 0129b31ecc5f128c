#pragma once

#include <absl/container/flat_hash_map.h>

#include "shared/common/types.h"

namespace seamfs::client {

// Recognizes the reads of one file with which a program polls for a record: each repeats a read
// that has just found no written byte. Such a read may wait for the writer's batch (C5).
class PollDetector {
 public:
  void record_read(TimePoint now, ByteRange range, bool has_found_data);
  [[nodiscard]] bool is_poll(TimePoint now, ByteRange range) const;

 private:
  // When each range, as its begin and end, was last found empty.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, TimePoint> miss_times_;
};

}  // namespace seamfs::client
