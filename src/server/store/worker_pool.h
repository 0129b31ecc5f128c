#pragma once

#include <condition_variable>
#include <deque>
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

  void submit(Task task);

 private:
  void run_worker();

  std::string thread_name_;
  size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable task_added_;
  std::deque<Task> tasks_;
  size_t idle_count_ = 0;
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace seamfs::store
