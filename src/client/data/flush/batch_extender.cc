#include "client/data/flush/batch_extender.h"

#include <algorithm>
#include <utility>

namespace seamfs::client {
namespace {

// After a longer gap between two writes, a batch would hardly gain another.
constexpr Duration kMaxGap = kMaxBatchDelay / 2;
// A writer is steady after this time, and after this multiple of its longest recent gap.
constexpr Duration kMinSteadyTime = std::chrono::milliseconds(200);
constexpr int kMinSteadyGapCount = 4;
// A pause is unusual after this multiple of the longest recent gap, plus the jitter.
constexpr int kPauseGapCount = 2;
constexpr Duration kJitter = std::chrono::milliseconds(20);
// Lets the other parts of a record follow the write that completes a batch.
constexpr Duration kRecordDelay = std::chrono::milliseconds(5);
// A pause that ends an extension suspends them for this multiple of its length.
constexpr int kBackoffFactor = 32;
// A batch that is completed without such a pause takes this multiple of its age off the backoff.
constexpr int kCreditFactor = 2;
constexpr Duration kMaxCredit = std::chrono::seconds(16);

}  // namespace

void BatchExtender::record_write(TimePoint now, uint64_t byte_count) {
  const Duration gap = now - std::exchange(last_activity_time_, now);
  if (!steady_start_time_ || gap > kMaxGap) {
    backoff_end_ = steady_start_time_ ? std::max(backoff_end_, now) : now;
    steady_start_time_ = window_start_time_ = now;
    previous_window_ = window_ = {};
  } else {
    if (now >= window_start_time_ + kMaxBatchDelay) {
      window_start_time_ = now;
      previous_window_ = std::exchange(window_, {});
    }
    window_.max_gap = std::max(window_.max_gap, gap);
  }
  window_.byte_count += byte_count;

  if (batch_bytes_ == 0) batch_start_time_ = now;
  batch_bytes_ += byte_count;
  if (is_extended_ && !completion_time_ &&
      now + get_max_gap() + kJitter >= batch_start_time_ + kMaxBatchDelay) {
    completion_time_ = now + kRecordDelay;
  }
}

void BatchExtender::record_sync(TimePoint now) {
  if (batch_bytes_ == 0) last_activity_time_ = now;
}

void BatchExtender::finish_batch() {
  if (std::exchange(is_extended_, false) && !std::exchange(has_paused_, false)) {
    backoff_end_ -= kCreditFactor * (last_activity_time_ - batch_start_time_);
  }
  batch_bytes_ = 0;
  completion_time_.reset();
}

bool BatchExtender::can_extend(TimePoint now, uint64_t min_bytes) const {
  return steady_start_time_ && batch_bytes_ > 0 && now >= backoff_end_ && now < get_due_time() &&
         last_activity_time_ - *steady_start_time_ >=
             std::max(kMinSteadyTime, kMinSteadyGapCount * get_max_gap()) &&
         std::max(window_.byte_count, previous_window_.byte_count) >= min_bytes;
}

TimePoint BatchExtender::get_due_time() const {
  const TimePoint pause_end = last_activity_time_ + kPauseGapCount * get_max_gap() + kJitter;
  return std::min(completion_time_.value_or(pause_end), batch_start_time_ + kMaxBatchDelay);
}

void BatchExtender::record_timeout() {
  if (completion_time_) return;
  const TimePoint due_time = get_due_time();
  backoff_end_ = std::max(backoff_end_, due_time - kMaxCredit) +
                 kBackoffFactor * (due_time - last_activity_time_);
  has_paused_ = true;
}

Duration BatchExtender::get_max_gap() const {
  return std::max(window_.max_gap, previous_window_.max_gap);
}

}  // namespace seamfs::client
