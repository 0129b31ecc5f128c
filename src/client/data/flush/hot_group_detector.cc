#include "client/data/flush/hot_group_detector.h"

#include <algorithm>
#include <utility>

#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

constexpr int kMeanSampleCount = 4;
// A commit takes two round trips and a stripe one, so at equal load their ratio is below 2.
constexpr int kHotLatencyFactor = 2;
// A group becomes hot only if its commits take this much longer still. Without the hysteresis,
// inline bytes would refill the queue that the stripes have just shortened.
constexpr Duration kHysteresis = std::chrono::milliseconds(8);
constexpr Duration kMinProbeInterval = std::chrono::milliseconds(100);
constexpr Duration kMaxProbeInterval = std::chrono::seconds(2);
// Longer commits are worth a bypass, however idle the client is.
constexpr Duration kMaxIdleTime = std::chrono::milliseconds(50);

}  // namespace

void HotGroupDetector::start_batch(TimePoint now) {
  const Duration idle_time =
      std::min(now - std::exchange(commit_time_, std::nullopt).value_or(now), kMaxIdleTime);
  mean_idle_time_ += (idle_time - mean_idle_time_) / kMeanSampleCount;
}

void HotGroupDetector::record_commit(TimePoint start_time, TimePoint now) {
  add_commit_latency(now - start_time, now);
}

void HotGroupDetector::add_commit_latency(Duration latency, TimePoint now) {
  commit_time_ = now;
  commit_latency_ += (latency - commit_latency_) / kMeanSampleCount;
}

void HotGroupDetector::record_inline_commit(TimePoint start_time, TimePoint now,
                                            Duration batch_delay) {
  const Duration latency = now - start_time;
  // The wait shows no load, and the primary's own stripe takes about as long as the commit.
  add_commit_latency(
      batch_delay > Duration{} ? std::max(latency - batch_delay, Duration{}) / 2 : latency, now);
}

void HotGroupDetector::record_small_stripe_latency(Duration latency) {
  // A probe replaces the mean, whose samples are old.
  stripe_latency_ += (latency - stripe_latency_) / (is_hot_ ? kMeanSampleCount : 1);
}

bool HotGroupDetector::choose_stripe(TimePoint now) {
  if (commit_latency_ < mean_idle_time_ && SEAMFS_RULE("S10.idle")) {
    is_hot_ = false;
    return false;
  }
  is_hot_ =
      commit_latency_ > kHotLatencyFactor * stripe_latency_ + (is_hot_ ? Duration{} : kHysteresis);
  if (is_hot_) {
    probe_interval_ = {};
    return true;
  }
  if (commit_latency_ <= kHysteresis || now < next_probe_time_) return false;
  probe_interval_ = std::clamp(2 * probe_interval_, kMinProbeInterval, kMaxProbeInterval);
  next_probe_time_ = now + probe_interval_;
  return true;
}

}  // namespace seamfs::client
