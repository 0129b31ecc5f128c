#include "server/store/worker_pool.h"

#include <pthread.h>

namespace seamfs::store {

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  task_added_.notify_all();
  threads_.clear();
}

void WorkerPool::submit(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return;
    tasks_.push_back(std::move(task));
    if (tasks_.size() > idle_count_ && threads_.size() < max_thread_count_) {
      threads_.emplace_back([this] { run_worker(); });
    }
  }
  task_added_.notify_one();
}

void WorkerPool::run_worker() {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_count_;
    task_added_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    --idle_count_;
    if (is_stopping_) return;
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace seamfs::store
