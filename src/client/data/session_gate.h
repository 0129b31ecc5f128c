#pragma once

#include <utility>
#include <vector>

#include "client/data/routing/session_view.h"
#include "shared/common/result.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {

// Holds back the use of the cache while the session is not valid (L6).
class SessionGate {
 public:
  explicit SessionGate(const SessionView& session) : session_(session) {}

  [[nodiscard]] bool is_open() const { return session_.is_valid() || !SEAMFS_RULE("L6"); }
  // Runs `task` while the session is valid, possibly at once.
  void run_when_open(Task task) {
    if (is_open()) {
      task();
      return;
    }
    SEAMFS_COVER("client.session_invalid");
    waiting_tasks_.push_back(std::move(task));
  }
  void handle_renewal() {
    for (Task& task : std::exchange(waiting_tasks_, {})) run_when_open(std::move(task));
  }

 private:
  const SessionView& session_;
  std::vector<Task> waiting_tasks_;
};

}  // namespace seamfs::client
