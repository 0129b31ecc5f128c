#include "server/store/thread_runtime.h"

namespace seamfs {

void ThreadRuntime::stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  timers_changed_.notify_one();
}

TimerId ThreadRuntime::schedule(Duration delay, Task task) {
  timers_.emplace(std::pair(get_time() + delay, ++last_timer_), std::move(task));
  timers_changed_.notify_one();
  return last_timer_;
}

void ThreadRuntime::cancel(TimerId timer) {
  std::erase_if(timers_, [timer](const auto& entry) { return entry.first.second == timer; });
}

void ThreadRuntime::run_exclusive(Task task) {
  const std::lock_guard lock(mutex_);
  if (!is_stopped_) run_task(std::move(task));
}

void ThreadRuntime::run_task(Task task) {
  defer(std::move(task));
  for (; !deferred_tasks_.empty(); deferred_tasks_.pop_front()) deferred_tasks_.front()();
}

void ThreadRuntime::run_timers() {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    if (timers_.empty()) {
      timers_changed_.wait(lock);
    } else if (const TimePoint deadline = timers_.begin()->first.first; deadline > get_time()) {
      timers_changed_.wait_until(lock, deadline);
    } else {
      run_task(std::move(timers_.extract(timers_.begin()).mapped()));
    }
  }
}

}  // namespace seamfs
