#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "shared/common/file_descriptor.h"
#include "shared/common/result.h"

namespace seamfs::rpc {

// A thread that runs the handlers of all ready descriptors, then the posted tasks, and repeats.
// Unlike an AsioLoop, it makes no system call to keep watching a descriptor after an event.
class EventLoop {
 public:
  // Receives the epoll events that occurred.
  using Handler = std::move_only_function<void(uint32_t events)>;

  // Throws std::system_error if the process is out of threads or descriptors.
  explicit EventLoop(const std::string& thread_name);
  ~EventLoop();

  // Joins the thread. Pending tasks and handlers are destroyed with the loop.
  void stop();
  // When no core is idle, the woken thread then waits for its turn, and finds more events at once.
  void disable_wakeup_preemption();
  // Runs `task` on the loop's thread. Thread-safe.
  void post_task(Task task);
  [[nodiscard]] bool is_current_thread() const;

  // These two are thread-safe. They replace the epoll events and the handler of `descriptor`. The
  // previous handler may still be called once, for an event that the loop has already received.
  Status watch_descriptor(int descriptor, uint32_t events, Handler handler);
  // Must precede the closing of `descriptor`, unless the loop has stopped.
  void unwatch_descriptor(int descriptor);

 private:
  void run_rounds();
  // Returns false if no task was pending. The next post_task() then ends epoll_wait().
  bool run_posted_tasks();
  void interrupt_wait();

  FileDescriptor epoll_descriptor_;
  FileDescriptor interrupt_descriptor_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<bool> is_waiting_ = false;

  std::mutex mutex_;
  std::deque<Task> posted_tasks_;
  absl::flat_hash_map<int, std::unique_ptr<Handler>> handlers_;

  std::deque<Task> running_tasks_;  // Only for the loop's thread.
  std::thread thread_;
};

}  // namespace seamfs::rpc
