#include "shared/rpc/asio_loop.h"

#include <sys/resource.h>
#include <unistd.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>

#include "shared/rpc/loop_thread.h"

namespace seamfs::rpc {

AsioLoop::AsioLoop(const std::string& thread_name) {
  // Creates the epoll descriptor now, so that it cannot fail later at the descriptor limit.
  const DescriptorWatcher unused_watcher(context_);
  thread_ = start_loop_thread(thread_name, [this] {
    const auto work_guard = asio::make_work_guard(context_);
    context_.run();
  });
}

void AsioLoop::stop() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

void AsioLoop::lower_priority() {
  constexpr int kNiceIncrement = 5;
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kNiceIncrement);
}

void AsioLoop::post_task(Task task) { asio::post(context_, std::move(task)); }

}  // namespace seamfs::rpc
