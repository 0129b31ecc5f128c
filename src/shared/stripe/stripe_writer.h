#pragma once

#include <deque>
#include <map>
#include <memory>

#include "shared/cluster/file_layout.h"
#include "shared/stripe/fragment_client.h"
#include "shared/stripe/member_selector.h"

namespace seamfs::stripe {

// A stripe with enough durable fragments to be referenced (S2).
struct WrittenStripe {
  Revision revision = 0;  // StripeManifest.revision, which a primary needs with the references.
  ExtentList references;  // Cover the same bytes as the written extents, ascending.
};

enum class StripeGoal {
  kSpeed,
  kSpace,  // The bytes were refused inline. The stripe is as wide as its set allows.
};

// Erasure-codes extents and stores the fragments on the members of a stripe set (S1, S2, S7).
// It acknowledges a stripe without its slowest fragments, and then completes it (S11).
// It has fewer stripes in flight the longer they take, so that overload queues here (S9).
// Destroying it drops the callbacks, and requires that the FragmentClient runs no more of its own.
class StripeWriter {
 public:
  StripeWriter(Runtime& runtime, FragmentClient& client, const ClusterMap& map,
               SpacePolicy space_policy = SpacePolicy::kKeepReserve)
      : runtime_(runtime),
        client_(client),
        map_(map),
        selector_(runtime, map, space_policy),
        has_new_bytes_(space_policy == SpacePolicy::kKeepReserve) {}

  // Lets both writers use the same sessions. To be called before the first write.
  void share_stripe_ids(const StripeWriter& other) { last_sequence_ = other.last_sequence_; }

  // A client's fragments of a write-once file need these values of its SessionGrant (M14).
  void set_session_proof(Revision creation_revision, uint64_t signature) {
    session_revision_ = creation_revision;
    session_signature_ = signature;
  }
  // False if write_stripe() is known to fail, or has failed within the last second.
  [[nodiscard]] bool is_available() const;
  // `extents` are as for encode_stripe(). No other writer may ever use `session`. `callback` runs
  // after this call has returned, and gets an error if no set accepts the stripe soon.
  void write_stripe(SessionId session, const FileLayout& layout, ExtentList extents,
                    Callback<WrittenStripe> callback, StripeGoal goal = StripeGoal::kSpeed);

  // Runs `task` once no acknowledged stripe has a put in progress, possibly within this call.
  void wait_for_completions(Task task);

 private:
  struct PendingPut {
    TargetId target = 0;
    uint64_t request_id = 0;
    TimePoint send_time;
    bool is_resent = false;
  };
  struct Fragment {
    std::optional<TargetId> holder;             // The first target that acknowledged it.
    bool allows_early_acknowledgement = false;  // From the holder's response.
    std::vector<PendingPut> pending_puts;
  };
  // One stripe ID, at one epoch of one set.
  struct Attempt {
    [[nodiscard]] bool has_spare() const { return used_target_count < placement.targets.size(); }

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
    Callback<WrittenStripe> callback;  // Null once the stripe is acknowledged.
    uint64_t retained_bytes = 0;       // Of the fragments that were not durable then.
    StripeGoal goal = StripeGoal::kSpeed;
    int attempt_count = 0;
    Attempt attempt;
    Timer timer;
  };

  void start_waiting_writes();
  std::optional<Placement> select_placement(const Write& write);
  void start_attempt(Write& write, std::optional<Placement> placement);
  void end_attempt(Write& write);
  void restart_write(Write& write, const Error& cause);
  void send_fragment(Write& write, uint32_t index);
  void handle_failure(Write& write, uint32_t index, TargetId target, const Error& error);
  void handle_durable_fragment(Write& write, uint32_t index, TargetId target, Duration latency);
  [[nodiscard]] size_t count_needed_fragments(const Write& write) const;
  void acknowledge_stripe(Write& write);
  void record_member_latencies(const Attempt& attempt);
  void handle_completion_failure(Write& write, uint32_t index, TargetId target, const Error& error);
  void resend_stalled_fragments(Write& write);
  void finish_completion_if_idle(Write& write);
  [[nodiscard]] static Duration get_stalled_time(const Attempt& attempt);
  [[nodiscard]] Duration get_late_time(const Attempt& attempt) const;
  [[nodiscard]] Duration get_hedge_time(const Attempt& attempt) const;
  void resend_fragment(Write& write, uint32_t index);
  void record_stripe_latency(Duration latency);
  void resend_late_fragments(Write& write);
  void fail_write(Write& write, const Error& error);

  Runtime& runtime_;
  FragmentClient& client_;
  const ClusterMap& map_;
  MemberSelector selector_;
  const bool has_new_bytes_;
  std::map<uint64_t, Write> writes_;
  uint64_t last_write_id_ = 0;
  Revision session_revision_ = 0;
  uint64_t session_signature_ = 0;
  std::shared_ptr<uint64_t> last_sequence_ = std::make_shared<uint64_t>();
  std::deque<uint64_t> waiting_writes_;  // Those of `writes_` that have not started.
  double window_ = 4;                    // The number of writes that may be in flight.
  size_t completing_count_ = 0;          // Those of `writes_` that are acknowledged.
  uint64_t retained_bytes_ = 0;          // Their sum.
  std::vector<Task> completion_waiters_;
  int64_t retry_budget_bytes_ = 0;
  std::optional<TimePoint> first_failure_time_;             // Since the last complete stripe.
  Duration mean_latency_ = std::chrono::milliseconds(100);  // Of whole stripes.
  TimePoint last_completion_time_;
  TimePoint unavailable_until_;
  TimePoint suspended_until_;  // No attempt starts before then.
};

}  // namespace seamfs::stripe
