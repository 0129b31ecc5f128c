#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "client/data/cache/memory_budget.h"
#include "client/data/flush/batch_sender.h"
#include "client/data/flush/refusal_timeout.h"

namespace seamfs::client {

// Keeps the flushes that were refused with ENOSPC and repeats them until they are accepted (C7).
// A file whose flushes have been refused for a RefusalTimeout is out of space until all of them are
// saved.
class SpaceWaiter {
 public:
  SpaceWaiter(Runtime& runtime, BatchSender& sender, const ClusterMap& map)
      : runtime_(runtime), sender_(sender), map_(map), timer_(runtime) {}

  // The callback gets the first result other than ENOSPC, unless drop_flushes() fails it.
  void add_flush(const FileLayout& layout, ChunkFlush flush);

  // Fails with ENOSPC if the file is out of space.
  [[nodiscard]] Status check_space(InodeId inode) const;
  // As check_space(), for every file.
  [[nodiscard]] Status check_all_files() const;
  // Passes `start` a task that completes `callback`. Fails `callback` instead as soon as
  // check_space() fails, which may be at once and without a call of `start`.
  void wait_while_space_remains(InodeId inode, absl::FunctionRef<void(Task)> start,
                                Callback<void> callback);
  // As MemoryBudget::wait_for_space(), for a write to the file. Refused bytes may occupy the whole
  // cache, so it fails with ENOSPC once any file is out of space. A file with a reservation instead
  // ignores the files without one, and may use twice the limit while they have refused bytes (M10).
  void wait_for_memory(InodeId inode, MemoryBudget& budget, uint64_t byte_count,
                       Callback<void> callback);

  // Fails the file's queued flushes to `group` that begin at or above `offset`.
  void drop_flushes(InodeId inode, uint64_t offset, GroupId group);
  // Removes the bytes of `range` from the flush that starts at `begin`. Returns false if that flush
  // is not queued. If no byte remains, the caller must call finish_empty_flushes().
  bool erase_from_flush(InodeId inode, GroupId group, uint64_t begin, ByteRange range);
  void finish_empty_flushes(InodeId inode);
  [[nodiscard]] bool is_flush_queued(InodeId inode, GroupId group, uint64_t begin) {
    return find_flush(inode, group, begin) != nullptr;
  }
  // Resends none of the file's flushes for `duration`. It replaces an earlier pause.
  void pause_retries(InodeId inode, Duration duration);
  [[nodiscard]] bool is_paused(InodeId inode) const;
  [[nodiscard]] bool has_flushes(InodeId inode) const { return files_.contains(inode); }
  // As in DataClient.
  void begin_truncation(InodeId inode) { truncating_inodes_.insert(inode); }
  void end_truncation(InodeId inode) { truncating_inodes_.extract(inode); }
  [[nodiscard]] bool is_truncating(InodeId inode) const {
    return truncating_inodes_.contains(inode);
  }

 private:
  struct Flush {
    FileLayout layout;
    ExtentList extents;
    Callback<void> callback;
    int64_t write_time_ns = 0;
  };
  struct GroupQueue {
    std::deque<Flush> flushes;
    uint64_t in_flight_bytes = 0;
  };
  struct File {
    explicit File(TimePoint refusal_time) : timeout(refusal_time) {}

    size_t flush_count = 0;  // Queued or in flight.
    RefusalTimeout timeout;
    bool is_out_of_space = false;
    TimePoint pause_end_time;
  };
  struct Waiter {
    InodeId inode = 0;
    Callback<void> callback;
    const MemoryBudget* budget = nullptr;  // Set by wait_for_memory().
  };

  Flush* find_flush(InodeId inode, GroupId group, uint64_t begin);
  void handle_timer();
  void resend_first_flush(GroupQueue& queue);
  void finish_flush(Flush flush, const Status& status);
  void add_waiter(Waiter waiter, absl::FunctionRef<void(Task)> start);
  // Returns nothing if the waiter must continue to wait for its task.
  [[nodiscard]] std::optional<Status> find_early_result(const Waiter& waiter) const;
  void complete_waiters();

  Runtime& runtime_;
  BatchSender& sender_;
  const ClusterMap& map_;
  std::map<std::pair<InodeId, GroupId>, GroupQueue> queues_;
  std::map<InodeId, File> files_;
  std::map<uint64_t, Waiter> waiters_;
  std::multiset<InodeId> truncating_inodes_;
  uint64_t last_waiter_id_ = 0;
  Timer timer_;
};

}  // namespace seamfs::client
