#pragma once

#include <algorithm>
#include <ranges>

#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {

inline constexpr Duration kSpaceRetryInterval = std::chrono::milliseconds(250);

// Decides when a writer whose bytes are refused gets ENOSPC (C7).
class RefusalTimeout {
 public:
  explicit RefusalTimeout(TimePoint now) : refusal_time_(now), progress_time_(now) {}

  // Some of the refused bytes have been saved.
  void record_progress(TimePoint now) { progress_time_ = now; }

  // To be called once per retry. The timeout does not run while collection is about to return
  // space, but other writers may take all of that space, for as long as they overwrite.
  bool check_expiry(const ClusterMap& map, TimePoint now) {
    if (std::ranges::any_of(std::views::values(map.stripe_sets), &wire::StripeSet::is_reclaiming) &&
        (now - progress_time_ < kMaxCollectionWait || !SEAMFS_RULE("C7.churn"))) {
      refusal_time_ = now;
      return false;
    }
    return now - refusal_time_ >= kTimeout;
  }

 private:
  static constexpr Duration kTimeout = std::chrono::seconds(2);
  static constexpr Duration kMaxCollectionWait = std::chrono::seconds(40);

  TimePoint refusal_time_;
  TimePoint progress_time_;
};

}  // namespace seamfs::client
