#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <random>

#include "shared/common/runtime.h"

namespace seamfs {

// A Runtime on the real clock that runs all tasks within run_until(). A test can thus drive real
// I/O threads as it drives a simulation.
class LoopRuntime final : public Runtime {
 public:
  explicit LoopRuntime(uint64_t seed) : random_(seed) {}

  // Returns false after `timeout`.
  bool run_until(const std::function<bool()>& condition,
                 Duration timeout = std::chrono::minutes(2));
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }
  // Requires that no other thread uses this runtime.
  void discard_tasks();

  [[nodiscard]] TimePoint get_time() const override { return std::chrono::steady_clock::now(); }
  [[nodiscard]] int64_t get_wall_time_ns() const override { return 0; }
  uint64_t generate_random() override { return random_(); }
  TimerId schedule(Duration delay, Task task) override;
  void cancel(TimerId timer) override;
  void defer(Task task) override { deferred_tasks_.push_back(std::move(task)); }
  void run_exclusive(Task task) override { schedule({}, std::move(task)); }

 private:
  void run_deferred_tasks();

  std::mutex mutex_;
  std::condition_variable timers_changed_;
  std::map<std::pair<TimePoint, TimerId>, Task> timers_;
  TimerId last_timer_ = 0;
  std::deque<Task> deferred_tasks_;
  std::mt19937_64 random_;
};

}  // namespace seamfs
