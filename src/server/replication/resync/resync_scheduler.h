#pragma once

#include <memory>
#include <vector>

#include "shared/common/runtime.h"

namespace seamfs::replication {

class Resync;

// Shares a window of comparisons and copies among the resyncs that this target sends. Urgent ones
// go first, then the oldest, so that groups become redundant one after the other.
//
// While clients write, the window is a small part of their bytes in flight, and a copy is followed
// by a pause as long as it took. A resync therefore slows down when a disk or link has a queue.
// Its minimum is one step for every 8 MiB that clients write, which may exceed the window.
class ResyncScheduler {
 public:
  explicit ResyncScheduler(Runtime& runtime) : runtime_(runtime) {}

  void add_resync(const std::shared_ptr<Resync>& resync);
  // Starts what the window allows, after the current event.
  void schedule_steps();
  void pause_after_copy(Duration copy_duration);
  // Also as a backup or a holder of fragments, whose disk and link a resync shares.
  void record_client_load();
  // As a primary.
  void record_client_write(uint64_t byte_count, uint64_t uncommitted_bytes);

  [[nodiscard]] uint64_t get_pending_chunk_count() const;
  [[nodiscard]] bool has_client_load() const;

 private:
  void start_steps();

  Runtime& runtime_;
  std::vector<std::weak_ptr<Resync>> resyncs_;
  bool is_scheduled_ = false;
  size_t paused_count_ = 0;
  uint64_t average_uncommitted_bytes_ = 0;
  uint64_t unmatched_write_bytes_ = 0;  // Of client writes for which no step has started.
  TimePoint client_load_end_ = TimePoint::min();
};

}  // namespace seamfs::replication
