#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "shared/common/runtime.h"

namespace seamfs {

// A Runtime on the real clock with one timer thread and no network.
class ThreadRuntime final : public Runtime {
 public:
  ThreadRuntime() : thread_([this] { run_timers(); }) {}
  ~ThreadRuntime() override { stop(); }

  // No task runs afterwards.
  void stop();

  [[nodiscard]] TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  [[nodiscard]] int64_t get_wall_time_ns() const override { return 0; }
  uint64_t generate_random() override { return random_(); }
  TimerId schedule(Duration delay, Task task) override;
  void cancel(TimerId timer) override;
  void defer(Task task) override { deferred_tasks_.push_back(std::move(task)); }
  void run_exclusive(Task task) override;

 private:
  void run_timers();
  void run_task(Task task);

  std::mutex mutex_;
  std::condition_variable timers_changed_;
  std::map<std::pair<TimePoint, TimerId>, Task> timers_;
  TimerId last_timer_ = 0;
  std::deque<Task> deferred_tasks_;
  std::mt19937_64 random_{std::random_device()()};
  bool is_stopped_ = false;
  std::jthread thread_;
};

}  // namespace seamfs
