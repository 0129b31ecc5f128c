#pragma once

#include <deque>

#include "shared/common/runtime.h"
#include "simulation/runtime/event_loop.h"

namespace seamfs::simulation {

struct ClockOptions {
  Duration offset = std::chrono::hours(1);  // The monotonic clock's value at simulated time 0.
  int64_t drift_ppm = 0;                    // Within +-5000, so that rates differ by at most 1%.
  Duration max_output_delay{};  // Other events may run for this long before a defer_output() task.
};

// The Runtime of one simulated process.
class SimulatedRuntime : public Runtime {
 public:
  SimulatedRuntime(EventLoop& loop, ClockOptions clock);

  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] int64_t get_wall_time_ns() const override;
  uint64_t generate_random() override { return loop_.get_random().generate(); }
  TimerId schedule(Duration delay, Task task) override;
  void cancel(TimerId timer) override { loop_.cancel(timer); }
  // Outside an event, the task runs at the start of the next EventLoop::run_*() call.
  void defer(Task task) override;
  void defer_output(Task task) override;
  // Runs `task` at once, or after resume() if the runtime is paused, or never if it is stopped.
  void run_exclusive(Task task) override;

  // The clock continues while the runtime is paused.
  void pause() { events_.is_suspended = true; }
  void resume() { loop_.resume_group(events_); }
  void set_wall_clock_skew(Duration skew) { wall_clock_skew_ = skew; }
  // Drops all pending and future tasks.
  void stop();
  [[nodiscard]] bool is_paused() const { return events_.is_suspended; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }

 private:
  [[nodiscard]] Duration convert_to_local(Duration true_time) const;
  void run_task(Task& task);

  EventLoop& loop_;
  ClockOptions clock_;
  Duration wall_clock_skew_{};
  EventLoop::EventGroup events_;
  std::deque<Task> deferred_tasks_;
  bool is_locked_ = false;
  bool is_stopped_ = false;
};

}  // namespace seamfs::simulation
