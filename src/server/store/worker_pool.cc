#include "server/store/worker_pool.h"

#include <pthread.h>
#include <semaphore.h>

namespace seamfs::store {
namespace {

// Is set while a task runs that has not submitted to its own pool yet.
thread_local const WorkerPool* available_pool = nullptr;

}  // namespace

// A condition variable would wake the thread that has slept longest, whose memory is cold, and
// costs a second system call for each wait.
class WorkerPool::Semaphore {
 public:
  Semaphore() { sem_init(&semaphore_, /*pshared=*/0, /*value=*/0); }
  Semaphore(const Semaphore&) = delete;
  Semaphore& operator=(const Semaphore&) = delete;
  ~Semaphore() { sem_destroy(&semaphore_); }

  void release() { sem_post(&semaphore_); }
  void acquire() {
    while (sem_wait(&semaphore_) != 0) SEAMFS_CHECK(errno == EINTR, "errno={}", errno);
  }

 private:
  sem_t semaphore_{};
};

WorkerPool::~WorkerPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
    for (const auto& semaphore : idle_semaphores_) semaphore->release();
  }
  threads_.clear();
}

void WorkerPool::submit(Task task) {
  std::unique_lock lock(mutex_);
  if (is_stopping_) return;
  tasks_.push_back(std::move(task));
  if (available_pool == this) {
    available_pool = nullptr;
  } else if (!idle_semaphores_.empty()) {
    const std::shared_ptr<Semaphore> semaphore = std::move(idle_semaphores_.back());
    idle_semaphores_.pop_back();
    lock.unlock();
    semaphore->release();
  } else if (threads_.size() < max_thread_count_) {
    threads_.emplace_back([this] { run_worker(); });
  }
}

void WorkerPool::run_worker() {
  pthread_setname_np(pthread_self(), thread_name_.c_str());
  const auto semaphore = std::make_shared<Semaphore>();
  while (true) {
    std::unique_lock lock(mutex_);
    if (is_stopping_) return;
    if (tasks_.empty()) {
      idle_semaphores_.push_back(semaphore);
      lock.unlock();
      semaphore->acquire();
      continue;
    }
    Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    available_pool = this;
    task();
  }
}

}  // namespace seamfs::store
