#include "server/fragments/service/put_queue.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

constexpr uint64_t kMinWindowBytes = 512 * kKiB;
constexpr uint64_t kMaxWindowBytes = 16 * kMiB;  // The log writes no more at a time.
// The window grows while puts take less than this many base latencies, or the minimum.
constexpr int kTargetLatencyFactor = 4;
constexpr Duration kMinTargetLatency = std::chrono::milliseconds(10);
// A disk above this rate reaches its limit only with several frames in progress. On a slower one,
// they would only delay commits. See journal/decisions/disk-queue-depth.md.
constexpr double kFastDiskBytesPerSecond = 100e6;
constexpr Duration kFastDiskTargetLatency = std::chrono::milliseconds(40);
constexpr Duration kOverloadDelay = std::chrono::milliseconds(500);

}  // namespace

void PutQueue::add_put(Put put) {
  put.arrival_time = context_.runtime.get_time();
  puts_.push_back(std::move(put));
  start_puts();
}

void PutQueue::cancel_puts(ConnectionId connection, std::optional<uint64_t> request_id) {
  std::erase_if(puts_, [&](const Put& put) {
    const Requester& requester = put.requester;
    if (requester.connection != connection || (request_id && requester.request_id != *request_id)) {
      return false;
    }
    SEAMFS_COVER("fragments.put_cancelled");
    connections_.fail_request(requester, {ECANCELED, "the put was cancelled"});
    return true;
  });
}

void PutQueue::start_puts() {
  if (std::exchange(is_starting_, true)) return;
  while (!puts_.empty() && (started_bytes_ < window_bytes_ || !SEAMFS_RULE("S8.overtake"))) {
    Put put = std::move(puts_.front());
    puts_.pop_front();
    const TimePoint now = context_.runtime.get_time();
    if (const Duration delay = now - put.arrival_time;
        (delay > kOverloadDelay || connections_.has_paused_connections()) &&
        SEAMFS_RULE("S9.collector")) {
      // The queues of the other members may be longer.
      context_.overload_end_time =
          std::max(context_.overload_end_time, now + 2 * std::max(delay, kOverloadDelay));
    }
    const Requester requester = put.requester;
    started_bytes_ += requester.pending_bytes;
    start_put_(std::move(put), [this, requester, start_time = context_.runtime.get_time()](
                                   Result<wire::FragmentResponse> response) {
      started_bytes_ -= requester.pending_bytes;
      if (response) {
        adjust_window(requester.pending_bytes, context_.runtime.get_time() - start_time);
        connections_.respond(requester, *std::move(response));
      } else {
        connections_.fail_request(requester, response.error());
      }
      start_puts();
    });
  }
  is_starting_ = false;
}

void PutQueue::adjust_window(uint64_t byte_count, Duration latency) {
  // At the smallest window a put waits for about two writes, however slow the disk has become.
  base_latency_ = window_bytes_ == kMinWindowBytes ? latency / 2 : std::min(base_latency_, latency);
  const bool is_fast = static_cast<double>(window_bytes_) >=
                       kFastDiskBytesPerSecond * std::chrono::duration<double>(latency).count();
  const Duration min_target =
      is_fast && SEAMFS_RULE("S8.depth") ? kFastDiskTargetLatency : kMinTargetLatency;
  if (latency > std::max(kTargetLatencyFactor * base_latency_, min_target)) {
    window_bytes_ -= std::min(byte_count / 2, window_bytes_ - kMinWindowBytes);
  } else if (!puts_.empty()) {
    window_bytes_ = std::min(window_bytes_ + byte_count / 2, kMaxWindowBytes);
  }
}

}  // namespace seamfs::fragments
