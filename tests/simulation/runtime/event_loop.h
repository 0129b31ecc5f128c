#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <queue>
#include <string_view>
#include <vector>

#include "shared/common/runtime.h"
#include "simulation/runtime/random.h"

namespace seamfs::simulation {

// Runs events in the order of their simulated time, and in FIFO order at equal times.
class EventLoop {
 public:
  // The events of one node, which can be suspended or dropped together.
  struct EventGroup {
    bool is_suspended = false;
    std::deque<TimerId> overdue_events;
    std::move_only_function<void(Task&)> run_task;
  };

  explicit EventLoop(uint64_t seed) : random_(seed) {}
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;

  // Returns the true time since the start, which no node can observe.
  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }
  Random& get_random() { return random_; }

  TimerId schedule(Duration delay, Task task, EventGroup* group = nullptr);
  void cancel(TimerId timer);
  void resume_group(EventGroup& group);
  void cancel_group(const EventGroup& group);

  void run_for(Duration duration);
  // Returns false if `is_done` is still false after `timeout` of simulated time.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> is_done,
                               Duration timeout = std::chrono::seconds(60));

  // Tracing prints every message and fault to stdout. SEAMFS_TRACE=1 enables it too.
  void set_tracing(bool is_tracing) { is_tracing_ = is_tracing; }
  [[nodiscard]] bool is_tracing() const { return is_tracing_; }
  template <typename... Arguments>
  void print_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) print_line(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  // A TimerId is a slot index and that slot's generation.
  struct Slot {
    uint32_t generation = 1;
    EventGroup* group = nullptr;
    Task task;
  };
  struct QueueEntry {
    Duration time;
    uint64_t sequence;
    TimerId timer;
    auto operator<=>(const QueueEntry&) const = default;
  };

  static bool is_tracing_requested();
  Slot* find_slot(TimerId timer);
  Task release_slot(Slot& slot);
  bool run_next_event(Duration deadline);
  void print_line(std::string_view line) const;

  Random random_;
  Duration time_{};
  bool is_tracing_ = is_tracing_requested();
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  uint64_t events_at_current_time_ = 0;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  std::priority_queue<QueueEntry, std::vector<QueueEntry>, std::greater<>> queue_;
};

// Formats `time` as seconds with six decimals.
std::string format_time(Duration time);

}  // namespace seamfs::simulation
