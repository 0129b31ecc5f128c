#include "shared/rpc/event_loop.h"

#include <openssl/crypto.h>
#include <sys/resource.h>
#include <unistd.h>

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <csignal>

#include "shared/common/fork_guard.h"

namespace seamfs::rpc {

EventLoop::EventLoop(const std::string& thread_name) {
  // Creates the epoll descriptor now, so that it cannot fail later at the descriptor limit.
  const DescriptorWatcher unused_watcher(context_);
  sigset_t blocked_signals;
  sigset_t previous_signals;
  sigfillset(&blocked_signals);
  pthread_sigmask(SIG_SETMASK, &blocked_signals, &previous_signals);
  thread_ = std::thread([this, thread_name] {
    pthread_setname_np(pthread_self(), thread_name.c_str());
    const auto work_guard = asio::make_work_guard(context_);
    context_.run();
    const ForkGuard fork_guard;
    OPENSSL_thread_stop();
  });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

void EventLoop::stop() {
  context_.stop();
  if (thread_.joinable()) thread_.join();
}

void EventLoop::disable_wakeup_preemption() {
  const sched_param parameters{};
  pthread_setschedparam(thread_.native_handle(), SCHED_BATCH, &parameters);
}

void EventLoop::lower_priority() {
  constexpr int kNiceIncrement = 5;
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) + kNiceIncrement);
}

void EventLoop::post_task(Task task) { asio::post(context_, std::move(task)); }

}  // namespace seamfs::rpc
