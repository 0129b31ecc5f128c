#include "simulation/runtime/event_loop.h"

#include <cstdlib>

namespace seamfs::simulation {
namespace {

constexpr uint64_t kMaxEventsAtOneTime = 5'000'000;
constexpr Duration kMaxResumeDelay = std::chrono::microseconds(300);

}  // namespace

std::string format_time(Duration time) {
  return fmt::format("{:.6f}", std::chrono::duration<double>(time).count());
}

bool EventLoop::is_tracing_requested() { return std::getenv("SEAMFS_TRACE") != nullptr; }

TimerId EventLoop::schedule(Duration delay, Task task, EventGroup* group) {
  if (free_slots_.empty()) {
    free_slots_.push_back(slots_.size());
    slots_.emplace_back();
  }
  const uint32_t index = free_slots_.back();
  free_slots_.pop_back();
  Slot& slot = slots_[index];
  slot.group = group;
  slot.task = std::move(task);
  const TimerId timer = (uint64_t{slot.generation} << 32) | index;
  queue_.push({time_ + std::max(delay, Duration(0)), next_sequence_++, timer});
  return timer;
}

EventLoop::Slot* EventLoop::find_slot(TimerId timer) {
  const auto index = static_cast<uint32_t>(timer);
  return index < slots_.size() && slots_[index].generation == timer >> 32 ? &slots_[index]
                                                                          : nullptr;
}

Task EventLoop::release_slot(Slot& slot) {
  ++slot.generation;
  slot.group = nullptr;
  free_slots_.push_back(&slot - slots_.data());
  return std::exchange(slot.task, nullptr);
}

void EventLoop::cancel(TimerId timer) {
  if (Slot* slot = find_slot(timer)) release_slot(*slot);
}

void EventLoop::resume_group(EventGroup& group) {
  group.is_suspended = false;
  // Messages that arrived during the suspension may be handled before the overdue timers.
  const Duration delay = random_.draw_duration(Duration(0), kMaxResumeDelay);
  schedule(delay, [this, &group] {
    while (!group.is_suspended && !group.overdue_events.empty()) {
      const TimerId timer = group.overdue_events.front();
      group.overdue_events.pop_front();
      if (Slot* slot = find_slot(timer)) {
        Task task = release_slot(*slot);
        group.run_task(task);
      }
    }
  });
}

void EventLoop::cancel_group(const EventGroup& group) {
  // The tasks are destroyed after the loop, because their destructors may schedule events.
  std::vector<Task> cancelled_tasks;
  for (Slot& slot : slots_) {
    if (slot.group == &group) cancelled_tasks.push_back(release_slot(slot));
  }
}

bool EventLoop::run_next_event(Duration deadline) {
  while (!queue_.empty() && queue_.top().time <= deadline) {
    const QueueEntry entry = queue_.top();
    queue_.pop();
    Slot* slot = find_slot(entry.timer);
    if (slot == nullptr) continue;
    EventGroup* group = slot->group;
    if (group != nullptr && (group->is_suspended || !group->overdue_events.empty())) {
      group->overdue_events.push_back(entry.timer);
      continue;
    }
    events_at_current_time_ = entry.time == time_ ? events_at_current_time_ + 1 : 0;
    SEAMFS_CHECK(events_at_current_time_ < kMaxEventsAtOneTime, "livelock at time={}",
                 format_time(time_));
    time_ = entry.time;
    ++event_count_;
    Task task = release_slot(*slot);
    if (group != nullptr) {
      group->run_task(task);
    } else {
      task();
    }
    return true;
  }
  time_ = std::max(time_, deadline);
  return false;
}

void EventLoop::run_for(Duration duration) {
  const Duration deadline = time_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool EventLoop::run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  const Duration deadline = time_ + timeout;
  while (!is_done()) {
    if (!run_next_event(deadline)) return is_done();
  }
  return true;
}

void EventLoop::print_line(std::string_view line) const {
  fmt::print("{} {}\n", format_time(time_), line);
}

}  // namespace seamfs::simulation
