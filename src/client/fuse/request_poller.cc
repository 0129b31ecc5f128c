#include "client/fuse/request_poller.h"

#include <poll.h>

#include <thread>

namespace seamfs {
namespace {

using Clock = std::chrono::steady_clock;

// Exceeds the wake-ups of the caller and of a worker on a virtual machine.
constexpr Duration kPollTimeout = std::chrono::microseconds(120);

}  // namespace

bool RequestPoller::is_back_to_back() const {
  return Clock::now() < last_reply_time_.load() + kPollTimeout;
}

void RequestPoller::finish_request(bool is_next_expected) {
  const TimePoint reply_time = Clock::now();
  last_reply_time_ = reply_time;
  if (!is_next_expected || is_polling_.exchange(true)) return;
  pollfd device{.fd = descriptor_, .events = POLLIN};
  // The caller may have been woken on this core.
  while (poll(&device, 1, 0) == 0 && Clock::now() < reply_time + kPollTimeout) {
    std::this_thread::yield();
  }
  is_polling_ = false;
}

}  // namespace seamfs
