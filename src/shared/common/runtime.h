#pragma once

#include <cstdint>

#include "shared/common/result.h"
#include "shared/common/types.h"

namespace seamfs {

using TimerId = uint64_t;

// Time, randomness and scheduling for the state machines of one node.
//
// All code of a node's state machines runs under one lock, the runtime lock: timers, network
// handlers, disk and etcd completions, and calls from application threads. State machines
// therefore have no locks or threads of their own and never block. They must be deterministic:
// no other source of time or randomness, and no dependence on addresses or on the iteration
// order of a hash table. They are destroyed only after their runtime has stopped.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // Monotonic, includes suspend. Not comparable between nodes; rates differ by at most 1%.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  // Nanoseconds since 1970. Only for file timestamps.
  [[nodiscard]] virtual int64_t get_wall_time_ns() const = 0;
  virtual uint64_t generate_random() = 0;

  virtual TimerId schedule(Duration delay, Task task) = 0;
  // The task does not run afterwards. Ignores a timer that has run, and 0.
  virtual void cancel(TimerId timer) = 0;
  // Runs `task` after the current event, in FIFO order, before the lock is released. For
  // batching and for avoiding reentrancy.
  virtual void defer(Task task) = 0;
  // As defer(), but further events that are ready may run first. For sending and writing the
  // output of several events together.
  virtual void defer_output(Task task) { defer(std::move(task)); }
  // Runs `task`, which must not use the state machines, once the lock is released. For system
  // calls. The tasks of different events may run in any order.
  virtual void run_after_unlock(Task task) { task(); }

  // Takes the runtime lock, runs `task` and the tasks that it defers, and releases the lock.
  // This method and the next are the only ones for callers without the lock, and only for them.
  virtual void run_exclusive(Task task) = 0;
  // As run_exclusive(), but while the lock is busy it may return at once and leave `task` to
  // another thread. The tasks that one thread submits run in order.
  virtual void submit_exclusive(Task task) { run_exclusive(std::move(task)); }
  // Has `task` run under this runtime's lock, later and in FIFO order. Never waits, so the caller
  // may hold the lock of any runtime. The default suits a runtime without threads.
  virtual void post(Task task) { schedule({}, std::move(task)); }
};

// A restartable one-shot timer that is cancelled on destruction.
class Timer {
 public:
  explicit Timer(Runtime& runtime) : runtime_(runtime) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces the pending task, if any.
  void start(Duration delay, Task task) {
    cancel();
    id_ = runtime_.schedule(delay, [this, task = std::move(task)]() mutable {
      id_ = 0;
      task();
    });
  }
  void cancel() {
    if (id_ != 0) runtime_.cancel(std::exchange(id_, 0));
  }
  [[nodiscard]] bool is_pending() const { return id_ != 0; }

 private:
  Runtime& runtime_;
  TimerId id_ = 0;
};

}  // namespace seamfs
