#include "simulation/runtime/simulated_runtime.h"

namespace seamfs::simulation {
namespace {

constexpr int64_t kPartsPerMillion = 1'000'000;
constexpr int64_t kWallTimeAtStartNs = 1'700'000'000'000'000'000;
constexpr Duration kMaxDelay = std::chrono::hours(240);
constexpr uint64_t kMaxDeferredTasksPerEvent = 10'000'000;

}  // namespace

SimulatedRuntime::SimulatedRuntime(EventLoop& loop, ClockOptions clock)
    : loop_(loop), clock_(clock) {
  events_.run_task = [this](Task& task) { run_task(task); };
}

Duration SimulatedRuntime::convert_to_local(Duration true_time) const {
  return clock_.offset + true_time + true_time * clock_.drift_ppm / kPartsPerMillion;
}

TimePoint SimulatedRuntime::get_time() const {
  return TimePoint(convert_to_local(loop_.get_time()));
}

int64_t SimulatedRuntime::get_wall_time_ns() const {
  return kWallTimeAtStartNs +
         (convert_to_local(loop_.get_time()) - clock_.offset + wall_clock_skew_).count();
}

TimerId SimulatedRuntime::schedule(Duration delay, Task task) {
  if (is_stopped_) return UINT64_MAX;
  delay = std::clamp(delay, Duration(0), kMaxDelay);
  const Duration local_deadline = convert_to_local(loop_.get_time()) + delay;
  Duration true_delay = delay - delay * clock_.drift_ppm / (kPartsPerMillion + clock_.drift_ppm);
  while (convert_to_local(loop_.get_time() + true_delay) < local_deadline) ++true_delay;
  return loop_.schedule(true_delay, std::move(task), &events_);
}

void SimulatedRuntime::defer(Task task) {
  if (is_stopped_) return;
  deferred_tasks_.push_back(std::move(task));
  if (!is_locked_) schedule(Duration(0), [] {});
}

void SimulatedRuntime::defer_output(Task task) {
  if (clock_.max_output_delay == Duration::zero()) return defer(std::move(task));
  schedule(Duration(generate_random() % clock_.max_output_delay.count()), std::move(task));
}

void SimulatedRuntime::run_exclusive(Task task) {
  if (is_stopped_ || is_paused()) {
    schedule(Duration(0), std::move(task));
  } else {
    run_task(task);
  }
}

void SimulatedRuntime::run_task(Task& task) {
  SEAMFS_CHECK(!is_locked_, "run_exclusive was called with the runtime lock held");
  is_locked_ = true;
  task();
  for (uint64_t count = 0; !deferred_tasks_.empty(); ++count) {
    SEAMFS_CHECK(count < kMaxDeferredTasksPerEvent, "livelock in deferred tasks");
    Task deferred_task = std::move(deferred_tasks_.front());
    deferred_tasks_.pop_front();
    deferred_task();
  }
  is_locked_ = false;
}

void SimulatedRuntime::stop() {
  is_stopped_ = true;
  deferred_tasks_.clear();
  loop_.cancel_group(events_);
}

}  // namespace seamfs::simulation
