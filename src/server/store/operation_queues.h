#pragma once

#include <deque>
#include <functional>
#include <map>

#include "server/store/store_context.h"

namespace seamfs::store {

// Holds the appends and reads of each group, in order, while the first one waits for index rows or
// for disk space.
class OperationQueues {
 public:
  struct Operation {
    Task queries;  // Queries the rows that `run` needs.
    Task run;
    uint64_t payload_bytes = 0;
  };

  // `must_wait_for_space` is polled while operations with a payload wait.
  OperationQueues(StoreContext& context, std::function<bool()> must_wait_for_space)
      : context_(context),
        must_wait_for_space_(std::move(must_wait_for_space)),
        space_timer_(context.runtime) {}

  // True if the caller may run such an operation at once. Otherwise it calls add_operation().
  [[nodiscard]] bool can_run(GroupId group, uint64_t payload_bytes,
                             absl::FunctionRef<void()> queries);
  void add_operation(GroupId group, Operation operation);
  // Precedes each query of the group, and runs its operations, which may block. In a probe, it
  // suspends the probe instead, and returns false.
  [[nodiscard]] bool drain_queue(GroupId group);

  // Runs `task` after the operations that are queued now, or at once if there is none.
  void run_after_queued_operations(Task task);

  [[nodiscard]] uint64_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct Queue {
    uint64_t id = 0;  // Tells a continuation whether the queue has been drained in the meantime.
    std::deque<Operation> operations;
    std::vector<Task> drain_waiters;
  };
  struct Reference {
    GroupId group = 0;
    uint64_t id = 0;
  };

  Queue* find_queue(Reference reference);
  [[nodiscard]] bool lacks_space() { return !space_waiters_.empty() || must_wait_for_space_(); }
  // `has_space`: the first operation has been admitted.
  void advance_queue(Reference reference, bool has_space);
  void run_first_operation(Queue& queue);
  void erase_queue(GroupId group);
  void poll_space();

  StoreContext& context_;
  std::function<bool()> must_wait_for_space_;
  std::map<GroupId, Queue> queues_;
  uint64_t last_queue_id_ = 0;
  uint64_t queued_bytes_ = 0;
  std::deque<Reference> space_waiters_;  // They take turns.
  Timer space_timer_;
};

}  // namespace seamfs::store
