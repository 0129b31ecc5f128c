#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <random>
#include <shared_mutex>
#include <vector>

#include "shared/common/runtime.h"
#include "shared/rpc/event_loop.h"

namespace seamfs::rpc {

// The runtime lock, with timers on CLOCK_BOOTTIME that run on `timer_loop`.
class ThreadedRuntime final : public Runtime {
 public:
  // Who writes the messages of an event to their sockets: the connections' loops, or the thread
  // that ran the event, which saves a wake-up and has the bytes in its cache.
  enum class Output { kHandedOver, kDirect };

  // `task_loop` runs the submitted tasks that found the lock busy; if it is null, their threads
  // wait. Both loops must be stopped before this object is destroyed.
  ThreadedRuntime(EventLoop& timer_loop, EventLoop* task_loop);

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] int64_t get_wall_time_ns() const override;
  uint64_t generate_random() override { return random_engine_(); }
  TimerId schedule(Duration delay, Task task) override;
  void cancel(TimerId timer) override;
  void defer(Task task) override;
  void defer_output(Task task) override;
  void run_after_unlock(Task task) override;
  void run_exclusive(Task task) override { run_exclusive(std::move(task), Output::kHandedOver); }
  void run_exclusive(Task task, Output output);
  void submit_exclusive(Task task) override;
  void post(Task task) override;

  // Returns the choice of the thread that holds the lock.
  [[nodiscard]] Output get_output_mode() const { return output_mode_; }
  void set_output_mode(Output output) { output_mode_ = output; }
  // Ends an event, for a task that handles several under one acquisition of the lock.
  void run_deferred_tasks();
  // Requires the lock. No task runs after the current one, whose end destroys the submitted tasks.
  void halt();
  // Waits for the running task. No task runs afterwards.
  void stop();
  // Requires the lock.
  void run_unless_stopped(Task task) const;

 private:
  using TimerKey = std::pair<TimePoint, TimerId>;

  void run_and_unlock(std::unique_lock<std::mutex> lock, Task task, Output output);
  void run_submitted_tasks();
  void check_lock_is_held() const;
  void run_due_timers();
  void set_deadline(TimePoint deadline);
  void arm_timer_descriptor();

  std::mutex mutex_;
  // Held while waiting for `mutex_`, so that its holder cannot take it again first.
  std::mutex waiter_mutex_;
  std::atomic<std::thread::id> lock_owner_;
  std::atomic<bool> is_stopped_ = false;
  std::vector<Task> deferred_tasks_;
  std::deque<Task> output_tasks_;
  Output output_mode_ = Output::kHandedOver;
  std::vector<Task> after_unlock_tasks_;
  std::shared_mutex after_unlock_mutex_;  // Shared while those tasks run, so that stop() can wait.
  std::mt19937_64 random_engine_;

  EventLoop& timer_loop_;
  EventLoop* task_loop_;
  std::mutex submitted_mutex_;
  std::vector<Task> submitted_tasks_;
  std::atomic<bool> has_submitted_tasks_ = false;  // Cleared under the runtime lock.
  std::atomic<TimePoint> busy_until_ = TimePoint::min();

  TimerId last_timer_id_ = 0;
  absl::btree_map<TimerKey, Task> timers_;
  absl::flat_hash_map<TimerId, TimePoint> timer_deadlines_;
  // Never later than the first timer. Written under the runtime lock.
  std::atomic<TimePoint> next_deadline_ = TimePoint::max();
  std::mutex arm_mutex_;  // Orders the system calls that apply next_deadline_.
  FileDescriptor timer_descriptor_;
};

}  // namespace seamfs::rpc
