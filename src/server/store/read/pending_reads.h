#pragma once

#include <absl/container/btree_set.h>

#include "shared/common/runtime.h"

namespace seamfs::store {

// Tracks disk reads in progress, to tell a read that hangs from a long queue.
class PendingReads {
 public:
  explicit PendingReads(Runtime& runtime) : runtime_(runtime) {}

  // Returns the argument for finish_read().
  uint64_t start_read() {
    if (ids_.empty()) progress_time_ = runtime_.get_time();
    ids_.insert(++last_id_);
    return last_id_;
  }

  void finish_read(uint64_t id) {
    if (id == *ids_.begin()) progress_time_ = runtime_.get_time();
    ids_.erase(id);
  }

  [[nodiscard]] size_t get_count() const { return ids_.size(); }
  // Returns for how long the oldest read has been the oldest.
  [[nodiscard]] Duration get_stall_time() const {
    return ids_.empty() ? Duration{} : runtime_.get_time() - progress_time_;
  }

 private:
  Runtime& runtime_;
  absl::btree_set<uint64_t> ids_;
  uint64_t last_id_ = 0;
  TimePoint progress_time_;
};

}  // namespace seamfs::store
