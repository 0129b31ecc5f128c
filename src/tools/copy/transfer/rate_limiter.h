#pragma once

#include <mutex>
#include <thread>

#include "shared/common/types.h"

namespace seamfs::copy {

// Paces the bytes that all threads send. Idle time earns no burst. Thread-safe.
class RateLimiter {
 public:
  // A `bytes_per_second` of 0 sets no limit.
  explicit RateLimiter(uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  [[nodiscard]] bool is_enabled() const { return bytes_per_second_ != 0; }

  // `byte_count` is at most kPieceBytes.
  void wait_for_bytes(uint64_t byte_count) {
    if (!is_enabled()) return;
    std::unique_lock lock(mutex_);
    next_time_ = std::max<TimePoint>(next_time_, std::chrono::steady_clock::now() - kMaxOversleep) +
                 Duration(byte_count * 1'000'000'000 / bytes_per_second_);
    const TimePoint deadline = next_time_;
    lock.unlock();
    std::this_thread::sleep_until(deadline);
  }

 private:
  static constexpr std::chrono::milliseconds kMaxOversleep{5};

  const uint64_t bytes_per_second_;
  std::mutex mutex_;
  TimePoint next_time_;
};

}  // namespace seamfs::copy
