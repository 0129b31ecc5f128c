#include "shared/stripe/latency_feedback.h"

#include <algorithm>
#include <utility>

#include "shared/cluster/performance.h"

namespace seamfs::stripe {
namespace {

using namespace std::chrono_literals;

constexpr int kLateMedianCount = 3;
// Each sample moves the estimate of the median by at most this fraction of itself.
constexpr int kMedianStepDivisor = 16;

}  // namespace

void LatencyFeedback::record_get(TargetId target, Duration latency, TimePoint now) {
  last_samples_[target].get = {latency, now};
}

void LatencyFeedback::record_put(TargetId target, Duration latency, TimePoint now) {
  const Duration step = median_latency_ / kMedianStepDivisor;
  median_latency_ =
      step == 0s ? latency : std::clamp(latency, median_latency_ - step, median_latency_ + step);
  last_samples_[target].put = {latency, now};
  record_pending_put(target, latency, now);
}

void LatencyFeedback::record_pending_put(TargetId target, Duration age, TimePoint now) {
  if (age > std::max(kToleratedDelay, kLateMedianCount * median_latency_)) {
    late_samples_[target] = {age, now};
  }
}

void LatencyFeedback::attach_latencies(TargetId receiver, TimePoint now,
                                       wire::FragmentRequestBatch& batch) {
  const TimePoint min_time = now - kPerformanceReportInterval;
  const auto [put, get] = std::exchange(last_samples_[receiver], {});
  if (put.time > min_time) {
    batch.set_last_put_latency_us(put.latency / 1us);
    batch.set_flush_utilization(flush_utilization_);
  }
  if (get.time > min_time) batch.set_last_get_latency_us(get.latency / 1us);
  std::erase_if(late_samples_, [&](const auto& entry) {
    const auto& [target, sample] = entry;
    if (target == receiver) return false;
    if (sample.time > min_time) {
      wire::FragmentRequestBatch::LateTarget& late = *batch.add_late_targets();
      late.set_target(target);
      late.set_latency_us(sample.latency / 1us);
    }
    return true;
  });
}

}  // namespace seamfs::stripe
