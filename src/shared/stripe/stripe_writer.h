#pragma once

#include <map>

#include "shared/cluster/file_layout.h"
#include "shared/stripe/fragment_client.h"
#include "shared/stripe/member_selector.h"

namespace seamfs::stripe {

// A stripe whose fragments are all durable.
struct WrittenStripe {
  Revision revision = 0;  // StripeManifest.revision, which a primary needs with the references.
  ExtentList references;  // Cover the same bytes as the written extents, ascending.
};

struct WriterStatistics {
  uint64_t stripe_count = 0;
  uint64_t resent_fragment_count = 0;
  uint64_t abandoned_stripe_count = 0;
};

// Erasure-codes extents and stores the fragments on the members of a stripe set (S1, S2, S7).
// Destroying it drops the callbacks, and requires that the FragmentClient runs no more of its own.
class StripeWriter {
 public:
  StripeWriter(Runtime& runtime, FragmentClient& client, const ClusterMap& map)
      : runtime_(runtime), client_(client), map_(map), selector_(runtime, map) {}

  // False if write_stripe() is known to fail, or has failed within the last second.
  [[nodiscard]] bool is_available() const;
  // `extents` are as for encode_stripe(). No other writer may ever use `session`. `callback` runs
  // after this call has returned, and gets an error if no set accepts the stripe soon.
  void write_stripe(SessionId session, const FileLayout& layout, ExtentList extents,
                    Callback<WrittenStripe> callback);

  [[nodiscard]] const WriterStatistics& get_statistics() const { return statistics_; }

 private:
  struct Fragment {
    std::optional<TargetId> holder;  // The first target that acknowledged it.
    std::vector<TargetId> pending_targets;
  };
  // One stripe ID, at one epoch of one set.
  struct Attempt {
    StripeId stripe = 0;
    Placement placement;
    EncodedStripe encoded;
    std::vector<Fragment> fragments;
    size_t used_target_count = 0;
    TimePoint start_time;
    Duration median_latency{};  // 0 until half of the fragments are durable.
    std::vector<std::pair<TargetId, Duration>> latencies;  // One for each durable fragment.
  };
  struct Write {
    explicit Write(Runtime& runtime) : timer(runtime) {}

    uint64_t id = 0;
    SessionId session = 0;
    FileLayout layout;
    ExtentList extents;
    Callback<WrittenStripe> callback;
    int attempt_count = 0;
    Attempt attempt;
    Timer timer;
  };

  void start_attempt(Write& write, std::optional<Placement> placement);
  void restart_write(Write& write, const Error& cause);
  void send_fragment(Write& write, uint32_t index);
  void handle_failure(Write& write, uint32_t index, TargetId target, const Error& error);
  void handle_durable_fragment(Write& write, uint32_t index, TargetId target, Duration latency);
  void resend_late_fragments(Write& write);
  void finish_write(Write& write, Result<WrittenStripe> result);

  Runtime& runtime_;
  FragmentClient& client_;
  const ClusterMap& map_;
  MemberSelector selector_;
  std::map<uint64_t, Write> writes_;
  uint64_t last_write_id_ = 0;
  uint64_t last_sequence_ = 0;
  uint64_t resend_debt_bytes_ = 0;
  Duration mean_latency_ = std::chrono::milliseconds(100);  // Of whole stripes.
  TimePoint unavailable_until_;
  WriterStatistics statistics_;
};

}  // namespace seamfs::stripe
