#include "server/store/loop_runtime.h"

namespace seamfs {

bool LoopRuntime::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  for (run_deferred_tasks(); !condition(); run_deferred_tasks()) {
    if (get_time() >= deadline) return false;
    std::unique_lock lock(mutex_);
    const TimePoint due_time = timers_.empty() ? TimePoint::max() : timers_.begin()->first.first;
    if (due_time <= get_time()) {
      defer(std::move(timers_.extract(timers_.begin()).mapped()));
    } else {
      timers_changed_.wait_until(lock, std::min(due_time, deadline));
    }
  }
  return true;
}

void LoopRuntime::run_deferred_tasks() {
  for (; !deferred_tasks_.empty(); deferred_tasks_.pop_front()) deferred_tasks_.front()();
}

void LoopRuntime::discard_tasks() {
  std::exchange(timers_, {}).clear();
  deferred_tasks_.clear();
}

TimerId LoopRuntime::schedule(Duration delay, Task task) {
  const std::lock_guard lock(mutex_);
  timers_.emplace(std::pair(get_time() + delay, ++last_timer_), std::move(task));
  timers_changed_.notify_one();
  return last_timer_;
}

void LoopRuntime::cancel(TimerId timer) {
  const std::lock_guard lock(mutex_);
  std::erase_if(timers_, [timer](const auto& entry) { return entry.first.second == timer; });
}

}  // namespace seamfs
