#pragma once

#include <memory>

#include "shared/common/runtime.h"

namespace seamfs {

// Runs a task once after the current event, however often it was requested. The task does not
// run after this object is destroyed.
class CoalescedTask {
 public:
  using DeferMethod = void (Runtime::*)(Task);

  CoalescedTask(Runtime& runtime, Task task, DeferMethod defer = &Runtime::defer)
      : runtime_(runtime), defer_(defer), state_(std::make_shared<State>(State{std::move(task)})) {}

  void request() {
    if (std::exchange(state_->is_requested, true)) return;
    (runtime_.*defer_)([weak_state = std::weak_ptr(state_)] {
      if (const auto state = weak_state.lock()) {
        state->is_requested = false;
        state->task();
      }
    });
  }

 private:
  struct State {
    Task task;
    bool is_requested = false;
  };

  Runtime& runtime_;
  DeferMethod defer_;
  std::shared_ptr<State> state_;
};

}  // namespace seamfs
