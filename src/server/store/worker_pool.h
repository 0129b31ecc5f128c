#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "shared/common/result.h"

namespace seamfs::store {

// Runs blocking tasks in FIFO order on threads that it starts on demand. Thread-safe.
class WorkerPool {
 public:
  WorkerPool(std::string thread_name, size_t max_thread_count)
      : thread_name_(std::move(thread_name)), max_thread_count_(max_thread_count) {}
  // Waits for the running tasks and drops the others.
  ~WorkerPool();

  // A task must not block after it has submitted to its own pool: its thread takes the first such
  // task, which saves a wake-up.
  void submit(Task task);

 private:
  class Semaphore;

  void run_worker();

  std::string thread_name_;
  size_t max_thread_count_;
  std::mutex mutex_;
  std::deque<Task> tasks_;
  std::vector<std::shared_ptr<Semaphore>> idle_semaphores_;  // The last slept most recently.
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace seamfs::store
