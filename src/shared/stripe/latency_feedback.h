#pragma once

#include <map>

#include "shared/common/types.h"
#include "shared/protocol/stripe.pb.h"

namespace seamfs::stripe {

// Adds the latencies of this client's puts and gets to its later requests, because a target cannot
// measure the time that they spend on its link. The targets forward them to the manager.
class LatencyFeedback {
 public:
  void record_put(TargetId target, Duration latency, TimePoint now);
  void record_get(TargetId target, Duration latency, TimePoint now);
  // A put to `target` has had no reply for `age`.
  void record_pending_put(TargetId target, Duration age, TimePoint now);
  // See wire::FragmentRequestBatch::flush_utilization.
  void set_flush_utilization(float utilization) { flush_utilization_ = utilization; }
  // Adds the last latencies of `receiver`, and those of puts to other targets that are far above
  // the median. This client may avoid those targets, or not get through to them.
  void attach_latencies(TargetId receiver, TimePoint now, wire::FragmentRequestBatch& batch);

 private:
  struct Sample {
    Duration latency{};
    TimePoint time = TimePoint::min();
  };

  struct LastSamples {
    Sample put;
    Sample get;
  };

  std::map<TargetId, LastSamples> last_samples_;
  std::map<TargetId, Sample> late_samples_;
  Duration median_latency_{};  // A running estimate over the puts to all targets.
  float flush_utilization_ = 1;
};

}  // namespace seamfs::stripe
