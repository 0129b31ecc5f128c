#include "shared/rpc/event_loop.h"

#include <sys/eventfd.h>

#include <array>
#include <cstring>
#include <system_error>

#include "shared/rpc/loop_thread.h"

namespace seamfs::rpc {
namespace {

constexpr int kMaxRoundEventCount = 128;
// Tasks may post further tasks. After this many batches, the descriptors get their turn.
constexpr int kMaxRoundBatchCount = 3;

thread_local const EventLoop* current_loop = nullptr;

int check_system_call(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

}  // namespace

EventLoop::EventLoop(const std::string& thread_name)
    : epoll_descriptor_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      interrupt_descriptor_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {
  // Each write is an edge, so the counter is never read.
  const Status status =
      watch_descriptor(interrupt_descriptor_.get(), EPOLLIN | EPOLLET, [](uint32_t /*events*/) {});
  if (!status) throw std::system_error(status.error().code, std::generic_category(), "epoll_ctl");
  thread_ = start_loop_thread(thread_name, [this] { run_rounds(); });
}

EventLoop::~EventLoop() {
  stop();
  // The destructors of their captures may post tasks.
  handlers_.clear();
  do {
    running_tasks_.clear();
    running_tasks_.swap(posted_tasks_);
  } while (!running_tasks_.empty());
}

void EventLoop::stop() {
  if (!thread_.joinable()) return;
  is_stopped_ = true;
  interrupt_wait();
  thread_.join();
}

void EventLoop::disable_wakeup_preemption() {
  const sched_param parameters{};
  pthread_setschedparam(thread_.native_handle(), SCHED_BATCH, &parameters);
}

void EventLoop::post_task(Task task) {
  const std::lock_guard lock(mutex_);
  posted_tasks_.push_back(std::move(task));
  if (is_waiting_.exchange(false)) interrupt_wait();
}

bool EventLoop::is_current_thread() const { return current_loop == this; }

Status EventLoop::watch_descriptor(int descriptor, uint32_t events, Handler handler) {
  auto owned_handler = std::make_unique<Handler>(std::move(handler));
  epoll_event event{.events = events, .data = {.ptr = owned_handler.get()}};
  std::unique_lock lock(mutex_);
  const int operation = handlers_.contains(descriptor) ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
  if (epoll_ctl(epoll_descriptor_.get(), operation, descriptor, &event) != 0) {
    return make_error(errno, "cannot watch descriptor {}: {}", descriptor, std::strerror(errno));
  }
  handlers_[descriptor].swap(owned_handler);
  lock.unlock();
  // Tasks run after the round's events, which may point to the previous handler.
  if (owned_handler) post_task([previous_handler = std::move(owned_handler)] {});
  return {};
}

void EventLoop::unwatch_descriptor(int descriptor) {
  std::unique_lock lock(mutex_);
  const auto entry = handlers_.extract(descriptor);
  if (entry.empty()) return;
  epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  lock.unlock();
  post_task([previous_handler = std::move(entry.mapped())] {});
}

void EventLoop::run_rounds() {
  current_loop = this;
  std::array<epoll_event, kMaxRoundEventCount> events;
  while (!is_stopped_) {
    int batch_count = 0;
    while (batch_count < kMaxRoundBatchCount && run_posted_tasks()) ++batch_count;
    const int event_count = epoll_wait(epoll_descriptor_.get(), events.data(), events.size(),
                                       batch_count < kMaxRoundBatchCount ? -1 : 0);
    SEAMFS_CHECK(event_count >= 0 || errno == EINTR, "epoll_wait: {}", std::strerror(errno));
    is_waiting_ = false;
    for (int index = 0; index < event_count && !is_stopped_; ++index) {
      (*static_cast<Handler*>(events[index].data.ptr))(uint32_t{events[index].events});
    }
  }
}

bool EventLoop::run_posted_tasks() {
  if (is_stopped_) return false;
  {
    const std::lock_guard lock(mutex_);
    running_tasks_.swap(posted_tasks_);
    if (running_tasks_.empty()) {
      is_waiting_ = true;
      return false;
    }
  }
  for (; !running_tasks_.empty() && !is_stopped_; running_tasks_.pop_front()) {
    running_tasks_.front()();
  }
  return true;
}

void EventLoop::interrupt_wait() { eventfd_write(interrupt_descriptor_.get(), 1); }

}  // namespace seamfs::rpc
