#include "client/fuse/kernel/attribute_reply.h"

#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <optional>
#include <utility>

#include "client/fuse/hold_point.h"
#include "shared/rpc/boot_time.h"

namespace seamfs {
namespace {

constexpr Duration kAttributeTimeout = std::chrono::milliseconds(250);
constexpr int kDeadlineSignal = SIGALRM;

// The latest time at which this thread's next reply may have an attribute timeout.
thread_local std::optional<TimePoint> reply_deadline;
thread_local std::atomic<fuse_attr_out*> pending_reply = nullptr;

void clear_attribute_timeout(int /*signal*/) {
  static_assert(kAttributeTimeout < std::chrono::seconds(1));
  if (fuse_attr_out* const reply = pending_reply) reply->attr_valid_nsec = 0;
}

bool install_signal_handler() {
  struct sigaction action{};
  action.sa_handler = clear_attribute_timeout;
  action.sa_flags = SA_RESTART;
  return sigaction(kDeadlineSignal, &action, nullptr) == 0;
}

// Returns the ID of a timer that signals this thread at `deadline`, or nothing on failure. glibc
// 2.28 has the wrappers of these system calls in another library.
std::optional<int> start_signal_timer(TimePoint deadline) {
  static const bool kHasHandler = install_signal_handler();
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kDeadlineSignal);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kDeadlineSignal;
  event._sigev_un._tid = gettid();
  int timer_id = 0;
  if (!kHasHandler || pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) != 0 ||
      syscall(SYS_timer_create, CLOCK_BOOTTIME, &event, &timer_id) != 0) {
    return std::nullopt;
  }
  const Duration uptime = deadline.time_since_epoch();
  const auto seconds = std::chrono::floor<std::chrono::seconds>(uptime);
  const itimerspec time{.it_value = {seconds.count(), (uptime - seconds).count()}};
  if (syscall(SYS_timer_settime, timer_id, TIMER_ABSTIME, &time, nullptr) == 0) return timer_id;
  syscall(SYS_timer_delete, timer_id);
  return std::nullopt;
}

}  // namespace

int reply_with_attributes(fuse_req_t request, const struct stat& attributes, TimePoint lease_end) {
  if (lease_end <= get_boot_time()) return fuse_reply_attr(request, &attributes, 0);
  // The kernel counts the timeout from when it applies the reply.
  reply_deadline = lease_end - 2 * kAttributeTimeout;
  const std::chrono::duration<double> timeout = kAttributeTimeout;
  const int result = fuse_reply_attr(request, &attributes, timeout.count());
  reply_deadline.reset();
  return result;
}

// The process can be stopped between any check of the clock and writev(). But a thread that resumes
// after the deadline runs the timer's signal handler before its next instruction.
ssize_t write_device_message(int device, iovec* parts, int part_count) {
  const auto deadline = std::exchange(reply_deadline, std::nullopt);
  if (!deadline) return writev(device, parts, part_count);
  pending_reply = static_cast<fuse_attr_out*>(parts[1].iov_base);
  const std::optional<int> timer_id = start_signal_timer(*deadline);
  if (!timer_id || get_boot_time() >= *deadline) {
    clear_attribute_timeout(kDeadlineSignal);
  } else {
    wait_at_hold_point("cached_attribute_reply");
  }
  const ssize_t result = writev(device, parts, part_count);
  pending_reply = nullptr;
  if (timer_id) syscall(SYS_timer_delete, *timer_id);  // Succeeds, so errno stays.
  return result;
}

}  // namespace seamfs
