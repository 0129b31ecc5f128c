#include "shared/rpc/threaded_runtime.h"

#include <absl/container/inlined_vector.h>
#include <sys/timerfd.h>

#include <system_error>

#include "shared/rpc/boot_time.h"

namespace seamfs::rpc {
namespace {

constexpr Duration kMaxDelay = std::chrono::years(100);
// At this length of the queue, a thread that submits a task waits for the lock.
constexpr size_t kMaxSubmittedTaskCount = 64;
// After a batch of this many tasks, all tasks go to the task loop for kBusyPeriod, because its core
// has the state machines in its cache.
constexpr size_t kMinBusyTaskCount = 3;
constexpr Duration kBusyPeriod = std::chrono::milliseconds(2);

std::mt19937_64 create_random_engine() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

}  // namespace

ThreadedRuntime::ThreadedRuntime(EventLoop& timer_loop, EventLoop* task_loop)
    : random_engine_(create_random_engine()),
      timer_loop_(timer_loop),
      task_loop_(task_loop),
      timer_descriptor_(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK)) {
  if (!timer_descriptor_.is_open()) {
    throw std::system_error(errno, std::generic_category(), "timerfd_create");
  }
  // Arming the descriptor resets its expiration count, so it is never read.
  const Status status = timer_loop.watch_descriptor(
      timer_descriptor_.get(), EPOLLIN | EPOLLET,
      [this](uint32_t /*events*/) { run_exclusive([this] { run_due_timers(); }); });
  if (!status) throw std::system_error(status.error().code, std::generic_category(), "epoll_ctl");
}

TimePoint ThreadedRuntime::get_time() const { return get_boot_time(); }

int64_t ThreadedRuntime::get_wall_time_ns() const {
  return Duration(std::chrono::system_clock::now().time_since_epoch()).count();
}

TimerId ThreadedRuntime::schedule(Duration delay, Task task) {
  check_lock_is_held();
  const TimePoint deadline = get_time() + std::clamp(delay, Duration::zero(), kMaxDelay);
  const TimerId timer = ++last_timer_id_;
  timers_.emplace(TimerKey{deadline, timer}, std::move(task));
  timer_deadlines_.emplace(timer, deadline);
  if (deadline < next_deadline_.load()) set_deadline(deadline);
  return timer;
}

void ThreadedRuntime::cancel(TimerId timer) {
  const auto deadline = timer_deadlines_.extract(timer);
  // The task is destroyed after its removal, because its destructor may cancel other timers.
  if (!deadline.empty()) timers_.extract(TimerKey{deadline.mapped(), timer});
}

void ThreadedRuntime::defer(Task task) {
  check_lock_is_held();
  deferred_tasks_.push_back(std::move(task));
}

void ThreadedRuntime::defer_output(Task task) {
  check_lock_is_held();
  output_tasks_.push_back(std::move(task));
}

void ThreadedRuntime::run_exclusive(Task task, Output output) {
  SEAMFS_CHECK(lock_owner_.load(std::memory_order_relaxed) != std::this_thread::get_id(),
               "run_exclusive() was called under the runtime lock");
  std::unique_lock<std::mutex> waiter_lock(waiter_mutex_, std::defer_lock);
  if (task_loop_ != nullptr) waiter_lock.lock();
  std::unique_lock lock(mutex_);
  if (waiter_lock) waiter_lock.unlock();
  run_and_unlock(std::move(lock), std::move(task), output);
}

void ThreadedRuntime::submit_exclusive(Task task) {
  if (task_loop_ == nullptr) return run_exclusive(std::move(task), Output::kDirect);
  if (!has_submitted_tasks_ && get_time() >= busy_until_.load()) {
    if (std::unique_lock lock(mutex_, std::try_to_lock); lock) {
      return run_and_unlock(std::move(lock), std::move(task), Output::kDirect);
    }
  }
  std::unique_lock submitted_lock(submitted_mutex_);
  if (is_stopped_) return;
  submitted_tasks_.push_back(std::move(task));
  has_submitted_tasks_ = true;
  const size_t task_count = submitted_tasks_.size();
  submitted_lock.unlock();
  if (task_count == 1) {
    task_loop_->post_task([this] { run_submitted_tasks(); });
  } else if (task_count >= kMaxSubmittedTaskCount) {
    run_submitted_tasks();
  }
}

void ThreadedRuntime::post(Task task) {
  if (is_stopped_) return;
  timer_loop_.post_task(
      [this, task = std::move(task)]() mutable { run_exclusive(std::move(task)); });
}

void ThreadedRuntime::run_unless_stopped(Task task) const {
  if (!is_stopped_.load(std::memory_order_relaxed)) task();
}

void ThreadedRuntime::run_submitted_tasks() {
  run_exclusive([this] {
    std::unique_lock submitted_lock(submitted_mutex_);
    std::vector<Task> tasks = std::exchange(submitted_tasks_, {});
    has_submitted_tasks_ = false;
    submitted_lock.unlock();
    if (tasks.size() >= kMinBusyTaskCount) busy_until_ = get_time() + kBusyPeriod;
    for (Task& task : tasks) {
      run_unless_stopped(std::exchange(task, nullptr));
      run_deferred_tasks();
    }
  });
}

void ThreadedRuntime::run_and_unlock(std::unique_lock<std::mutex> lock, Task task, Output output) {
  if (is_stopped_) return;
  output_mode_ = output;
  lock_owner_.store(std::this_thread::get_id(), std::memory_order_relaxed);
  // The task's captures may belong to a state machine, so they are destroyed under the lock.
  std::exchange(task, nullptr)();
  run_deferred_tasks();
  for (; !output_tasks_.empty(); output_tasks_.pop_front()) {
    run_unless_stopped(std::exchange(output_tasks_.front(), nullptr));
    run_deferred_tasks();
  }
  lock_owner_.store({}, std::memory_order_relaxed);
  if (after_unlock_tasks_.empty()) return;
  const std::shared_lock after_unlock_lock(after_unlock_mutex_);
  absl::InlinedVector<Task, 8> after_unlock_tasks;
  std::ranges::move(after_unlock_tasks_, std::back_inserter(after_unlock_tasks));
  after_unlock_tasks_.clear();
  lock.unlock();
  for (Task& after_unlock_task : after_unlock_tasks) after_unlock_task();
}

void ThreadedRuntime::run_after_unlock(Task task) {
  check_lock_is_held();
  if (!is_stopped_) after_unlock_tasks_.push_back(std::move(task));
}

void ThreadedRuntime::run_deferred_tasks() {
  // The tasks append to the vector.
  for (size_t index = 0; index < deferred_tasks_.size(); ++index) {
    run_unless_stopped(std::exchange(deferred_tasks_[index], nullptr));
  }
  deferred_tasks_.clear();
}

void ThreadedRuntime::halt() {
  is_stopped_ = true;
  // The deferred tasks are destroyed without running. A pending accept then closes its channel.
  const std::lock_guard submitted_lock(submitted_mutex_);
  std::ranges::move(std::exchange(submitted_tasks_, {}), std::back_inserter(deferred_tasks_));
}

void ThreadedRuntime::stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  const std::lock_guard after_unlock_lock(after_unlock_mutex_);
  timer_deadlines_.clear();
  const auto abandoned_timers = std::exchange(timers_, {});
  const std::lock_guard submitted_lock(submitted_mutex_);
  submitted_tasks_.clear();
}

void ThreadedRuntime::check_lock_is_held() const {
  SEAMFS_CHECK(
      lock_owner_.load(std::memory_order_relaxed) == std::this_thread::get_id() || is_stopped_,
      "the caller must hold the runtime lock; use run_exclusive()");
}

void ThreadedRuntime::run_due_timers() {
  const TimePoint now = get_time();
  while (!is_stopped_ && !timers_.empty() && timers_.begin()->first.first <= now) {
    timer_deadlines_.erase(timers_.begin()->first.second);
    timers_.extract(timers_.begin()).mapped()();
    run_deferred_tasks();
  }
  set_deadline(timers_.empty() ? now + kMaxDelay : timers_.begin()->first.first);
}

void ThreadedRuntime::set_deadline(TimePoint deadline) {
  next_deadline_ = deadline;
  run_after_unlock([this] { arm_timer_descriptor(); });
}

void ThreadedRuntime::arm_timer_descriptor() {
  const std::lock_guard lock(arm_mutex_);
  const int64_t deadline_ns = next_deadline_.load().time_since_epoch().count();
  const itimerspec setting{
      .it_value = {deadline_ns / std::nano::den, deadline_ns % std::nano::den}};
  SEAMFS_CHECK(timerfd_settime(timer_descriptor_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0);
}

}  // namespace seamfs::rpc
