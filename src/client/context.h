#pragma once

#include <vector>

#include "client/data_client.h"
#include "client/flush/flusher.h"
#include "client/memory_budget.h"
#include "client/read_stream_counter.h"
#include "client/routing/router.h"
#include "common/test_hooks.h"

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

// The parts of the data path that all files of a session share.
struct Context {
  Runtime& runtime;
  Router& router;
  Flusher& flusher;
  MemoryBudget& budget;
  SessionGate& gate;
  ClientStatistics& statistics;
  ReadStreamCounter& read_streams;
};

}  // namespace seamfs::client
