#pragma once

#include <deque>
#include <random>

#include "server/fragments/maintenance/stripe_scan.h"

namespace seamfs::fragments {

// Finds the incomplete stripes and the duplicates of a set (S4). A pass begins wherever the cursor
// is and wraps around. The set is repaired when one pass at one epoch leaves nothing incomplete.
//
// The first pass after a change lists without waiting for repairs. It thereby counts the incomplete
// stripes, and repairs those that lack several fragments before most others.
class RepairScan final : public StripeScan {
 public:
  std::optional<ListingRange> select_range(const MemberTable& members, TimePoint now) override;
  void add_page(StripePage page, const MemberTable& members, TimePoint now) override;
  std::optional<StripeState> take_stripe(TimePoint now) override;
  void record_result(const StripeState& state, const Result<wire::MaintenanceResult>& result,
                     TimePoint now) override;
  void handle_member_change(const MemberTable& members, TimePoint now) override;

  void request_pass(TimePoint now);
  [[nodiscard]] const wire::RepairProgress& get_progress() const { return progress_; }
  // Returns the incomplete stripes of the current epoch, which their writers may have abandoned.
  std::vector<StripeKey> take_unfinished_stripes() {
    return std::exchange(unfinished_stripes_, {});
  }

 private:
  struct Entry {
    ListedStripe stripe;
    bool is_incomplete = false;
  };
  struct Pass {
    StripeKey first_key;
    bool may_postpone = false;
    bool has_absent_member = false;
    bool has_interrupted_drain = false;
    bool may_miss_stripes = false;  // All holders of one may be absent.
    bool may_use_digests = false;
    // Passes without a cause also cover the current epoch, and read the row of every fragment.
    bool may_skip_files = false;
    bool has_wrapped = false;
    bool is_listed = false;
    bool needs_repetition = false;
    bool has_kept_duplicate = false;  // Its deletion has failed.
    bool has_dense_page = false;      // Digests would skip too few stripes to be worth their cost.
    int page_count = 0;
    double share = 1;  // See MemberTable::share.
    std::deque<Entry> urgent_queue;
    std::deque<Entry> queue;
    std::map<StripeKey, bool> running_stripes;  // With Entry::is_incomplete.
    uint64_t incomplete_count = 0;
    uint64_t undrainable_count = 0;  // Of `incomplete_count`: those that need a leaving member.
    wire::LostStripes lost;
    bool awaits_absent_disk = false;
  };

  void finish_pass_if_done(TimePoint now);

  wire::RepairProgress progress_;
  StripeKey cursor_;
  std::minstd_rand order_generator_;
  std::optional<Pass> pass_;
  size_t running_count_ = 0;  // Also of abandoned passes.
  bool needs_pass_ = true;
  bool is_first_pass_ = true;
  // An unfinished repair may have used the failure domain of a fragment that returns later. Digests
  // do not show that.
  bool may_have_domain_conflict_ = true;
  int full_page_count_ = 0;
  // When the last pass that skipped no file ended, or else when the first pass began.
  std::optional<TimePoint> full_pass_time_;
  TimePoint next_pass_time_;
  Duration retry_delay_{};
  std::vector<StripeKey> unfinished_stripes_;
};

}  // namespace seamfs::fragments
