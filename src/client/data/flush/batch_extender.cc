#include "client/data/flush/batch_extender.h"

#include <algorithm>
#include <utility>

#include "shared/common/test_hooks.h"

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
// A writer lags if its bytes or its writes fall below this share of their earlier rate.
constexpr double kMinRateShare = 0.75;
// Lets the other parts of a record follow the write that completes a batch.
constexpr Duration kRecordDelay = std::chrono::milliseconds(5);
// A stall that ends an extension suspends them for this multiple of its length.
constexpr int kBackoffFactor = 32;
// A batch that is completed without such a stall takes this multiple of its age off the backoff.
constexpr int kCreditFactor = 2;
constexpr Duration kMaxCredit = std::chrono::seconds(16);

}  // namespace

void BatchExtender::record_write(TimePoint now, ByteRange range) {
  const bool is_progress = !record_offset(range.begin) || !SEAMFS_RULE("C5.rewrite");
  if (is_progress) record_progress(now, range.size());
  if (batch_bytes_ == 0) start_batch(now);
  batch_bytes_ += range.size();
  if (!is_progress) return;
  batch_progress_.byte_count += range.size();
  ++batch_progress_.write_count;
  if (is_extended_ && !completion_time_ &&
      now + get_max_gap() + kJitter >= batch_start_time_ + kMaxBatchDelay) {
    completion_time_ = now + kRecordDelay;
  }
}

bool BatchExtender::record_offset(uint64_t offset) {
  if (std::ranges::count(recent_offsets_, offset) > 0) return true;
  recent_offsets_[next_offset_index_++ % recent_offsets_.size()] = offset;
  return false;
}

void BatchExtender::record_progress(TimePoint now, uint64_t byte_count) {
  const Duration gap = now - std::exchange(last_activity_time_, now);
  if (!steady_start_time_ || gap > kMaxGap) {
    backoff_end_ = steady_start_time_ ? std::max(backoff_end_, now) : now;
    restart_measurement(now);
  } else {
    window_.duration = now - window_start_time_;
    if (window_.duration >= kMaxBatchDelay) {
      window_start_time_ = now;
      previous_window_ = std::exchange(window_, {});
    }
    window_.max_gap = std::max(window_.max_gap, gap);
  }
  window_.byte_count += byte_count;
  ++window_.write_count;
}

void BatchExtender::restart_measurement(TimePoint now) {
  steady_start_time_ = window_start_time_ = now;
  previous_window_ = window_ = {};
}

void BatchExtender::start_batch(TimePoint now) {
  batch_start_time_ = now;
  batch_progress_ = {};
  baseline_ = {.byte_count = previous_window_.byte_count + window_.byte_count,
               .write_count = previous_window_.write_count + window_.write_count,
               .duration = previous_window_.duration + window_.duration + get_max_gap()};
}

void BatchExtender::record_sync(TimePoint now) {
  if (batch_bytes_ == 0) last_activity_time_ = now;
}

void BatchExtender::finish_batch() {
  if (std::exchange(is_extended_, false) && !std::exchange(has_stalled_, false)) {
    backoff_end_ -= kCreditFactor * std::max(last_activity_time_ - batch_start_time_, Duration{});
    has_lagged_ = false;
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
  const TimePoint stall_end = std::min(last_activity_time_ + get_max_pause(), get_lag_deadline());
  return std::min(completion_time_.value_or(stall_end), batch_start_time_ + kMaxBatchDelay);
}

void BatchExtender::record_timeout() {
  if (completion_time_) return;
  const TimePoint due_time = get_due_time();
  Duration stall = due_time - last_activity_time_;
  has_stalled_ = true;
  if (due_time == get_lag_deadline()) {
    stall = due_time - batch_start_time_ - get_expected_duration();
    restart_measurement(due_time);
    // A writer that has only slowed down, as after catching up, does not lag behind its new rate.
    if (!std::exchange(has_lagged_, true)) return;
  }
  backoff_end_ = std::max(backoff_end_, due_time - kMaxCredit) + kBackoffFactor * stall;
}

Duration BatchExtender::get_expected_duration() const {
  const auto scale_duration = [this](uint64_t Window::* count) {
    const double share = 1.0 * (batch_progress_.*count) / std::max<uint64_t>(baseline_.*count, 1);
    return std::chrono::duration_cast<Duration>(baseline_.duration * std::min(share, 1e3));
  };
  return std::min(scale_duration(&Window::byte_count), scale_duration(&Window::write_count));
}

TimePoint BatchExtender::get_lag_deadline() const {
  if (!SEAMFS_RULE("C5.lag")) return TimePoint::max();
  return batch_start_time_ + get_max_pause() +
         std::chrono::duration_cast<Duration>(get_expected_duration() / kMinRateShare);
}

Duration BatchExtender::get_max_pause() const { return kPauseGapCount * get_max_gap() + kJitter; }

Duration BatchExtender::get_max_gap() const {
  return std::max(window_.max_gap, previous_window_.max_gap);
}

}  // namespace seamfs::client
