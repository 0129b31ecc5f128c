#pragma once

#include <optional>

#include "shared/common/types.h"

namespace seamfs::client {

// Tells whether a client's groups are much busier than the other targets. Small batches then travel
// as stripes too, which spares the groups their bytes (S10). Such a stripe costs several times the
// messages and must be converted, so a client that is idle for longer than its commits take writes
// none: its groups keep up with it.
class HotGroupDetector {
 public:
  // Precedes the other calls for a batch.
  void start_batch(TimePoint now);
  // Of the references of a stripe.
  void record_commit(TimePoint start_time, TimePoint now);
  // Of an inline flush, which waits in the same queues. `batch_delay` is from its response (S12).
  void record_inline_commit(TimePoint start_time, TimePoint now, Duration batch_delay);
  void record_small_stripe_latency(Duration latency);
  // While commits are slow, some batches are stripes in any case, so that both paths are measured.
  [[nodiscard]] bool choose_stripe(TimePoint now);

 private:
  void add_commit_latency(Duration latency, TimePoint now);

  // From the last commit to the next batch.
  std::optional<TimePoint> commit_time_;
  Duration mean_idle_time_{};
  Duration commit_latency_{};
  Duration stripe_latency_ = std::chrono::hours(1);  // Until the first stripe.
  bool is_hot_ = false;
  Duration probe_interval_{};
  TimePoint next_probe_time_ = TimePoint::min();
};

}  // namespace seamfs::client
