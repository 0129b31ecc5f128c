#pragma once

#include <deque>
#include <map>

#include "server/fragments/fragment_context.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs::fragments {

// Reports the fragments that writers store on this target to their sets' coordinators. It keeps
// each until its stripe is settled, and repeats it to a new coordinator (S11). A restart of this
// target loses the fragments, and causes a new epoch, at which repair lists all stripes.
class RecentFragmentReporter {
 public:
  RecentFragmentReporter(const FragmentContext& context, stripe::FragmentClient& client)
      : context_(context), client_(client) {}

  // To be called when a client's fragment is durable. Returns
  // wire::FragmentResponse::allows_early_acknowledgement.
  bool record_fragment(const stripe::StripeAddress& address, stripe::FragmentShape shape);
  void send_reports();
  // See wire::TargetStatistics::ready_for_maintenance.
  [[nodiscard]] bool is_ready_for_maintenance() const;

 private:
  struct Report {
    wire::FragmentRequest::ReportRecent fragments;
    bool has_counted_fragment = false;  // record_fragment() has returned true for one.
    uint64_t index = 0;                 // From the receipt.
  };
  struct SetState {
    std::deque<Report> unsent_reports;
    std::deque<Report> unsettled_reports;  // The coordinator with `scan_id` has received them.
    uint64_t scan_id = 0;
    bool is_sending = false;  // The first of `unsent_reports`.
    TimePoint next_report_time;
  };

  [[nodiscard]] bool is_in_maintenance() const;
  void send_report(StripeSetId set, SetState& state);
  void handle_receipt(SetState& state, const wire::RecentReceipt& receipt);

  const FragmentContext& context_;
  stripe::FragmentClient& client_;
  std::map<StripeSetId, SetState> sets_;
  size_t fragment_count_ = 0;  // In all reports.
};

}  // namespace seamfs::fragments
