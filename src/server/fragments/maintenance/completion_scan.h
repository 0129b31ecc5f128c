#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>

#include "server/fragments/maintenance/stripe_scan.h"

namespace seamfs::fragments {

// Selects the stripes that their writers have left incomplete (S11). It matches the fragments that
// the members report, so its cost follows the write rate and not the stored data. A stripe is
// settled when all its indexes were reported once, or when a task has listed and repaired it.
class CompletionScan final : public StripeScan {
 public:
  CompletionScan(StripeSetId set, uint64_t scan_id) : set_(set), scan_id_(scan_id) {}

  // The tasks list their stripes themselves.
  std::optional<ListingRange> select_range(const MemberTable& /*members*/,
                                           TimePoint /*now*/) override {
    return std::nullopt;
  }
  void add_page(StripePage /*page*/, const MemberTable& /*members*/, TimePoint /*now*/) override {}
  std::optional<StripeState> take_stripe(TimePoint now) override;
  void record_result(const StripeState& state, const Result<wire::MaintenanceResult>& result,
                     TimePoint now) override;
  void handle_member_change(const MemberTable& members, TimePoint now) override;

  Result<wire::RecentReceipt> add_report(const wire::FragmentRequest::ReportRecent& report,
                                         TimePoint now);
  // While fragments wait in long queues, writers get more time.
  void set_is_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }
  // Returns how many stripes a task should have settled by now. One whose indexes were all reported
  // lacks no fragment, and counts only if `is_immutable`, because a duplicate may conflict (M14).
  [[nodiscard]] uint64_t count_overdue_stripes(TimePoint now,
                                               absl::FunctionRef<bool(InodeId)> is_immutable) const;
  // Returns the incomplete stripes that were not acknowledged, and may be abandoned.
  std::vector<StripeKey> take_unfinished_stripes() {
    return std::exchange(unfinished_stripes_, {});
  }

 private:
  struct Candidate {
    StripeKey key;
    uint32_t data_count = 0;
    uint32_t parity_count = 0;
    uint64_t report_index = 0;  // Of its first fragment.
  };
  struct Match {
    uint32_t indexes = 0;  // One bit for each.
    uint64_t report_index = 0;
    bool has_duplicate = false;  // It would make the next repair list all stripes of the file.
  };
  struct UnsettledReport {
    TimePoint time;
    uint64_t stripe_count = 0;                    // Of the unsettled candidates that it began.
    std::map<InodeId, uint64_t> complete_counts;  // Those of them whose History is complete.
  };
  // Of all candidates of a stripe. It affects only count_overdue_stripes().
  struct History {
    uint32_t indexes = 0;
    bool is_complete = false;
    absl::InlinedVector<uint64_t, 2> report_indexes;  // One for each unsettled candidate.
  };

  void add_fragment(StripeKey key, stripe::FragmentShape shape, TimePoint now);
  void queue_due_candidates(TimePoint now);
  void update_history(StripeKey key, stripe::FragmentShape shape, bool is_new_candidate);
  void expire_histories(TimePoint now);
  void settle_stripe(StripeKey key, uint64_t report_index, TimePoint now);
  [[nodiscard]] Duration get_grace_time() const;

  const StripeSetId set_;
  const uint64_t scan_id_;
  bool is_overloaded_ = false;
  uint64_t report_index_ = 0;
  std::map<uint64_t, UnsettledReport> unsettled_reports_;  // By index.
  // The stripes within their grace time. `arrivals_` also has entries that are no longer valid.
  absl::flat_hash_map<StripeKey, Match> matches_;
  std::deque<Candidate> arrivals_;
  std::multimap<TimePoint, Candidate> queue_;  // By the time of their next task.
  std::multimap<StripeKey, Candidate> running_candidates_;
  std::vector<StripeKey> unfinished_stripes_;
  // A history outlives its candidates, because a late duplicate begins another one.
  absl::flat_hash_map<StripeKey, History> histories_;
  std::deque<std::pair<TimePoint, StripeKey>> history_expirations_;
};

}  // namespace seamfs::fragments
