#include "server/fragments/maintenance/recent_fragment_reporter.h"

#include <algorithm>

#include "server/fragments/maintenance/conflict_resolution.h"
#include "shared/cluster/stripe_set_loss.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

constexpr Duration kReportInterval = std::chrono::milliseconds(200);
constexpr int kMaxReportedCount = 4096;
// 7 MiB. Further fragments are not recorded, so their writers wait for complete stripes.
constexpr size_t kMaxFragmentCount = size_t{1} << 18;

}  // namespace

bool RecentFragmentReporter::record_fragment(const stripe::StripeAddress& address,
                                             stripe::FragmentShape shape) {
  const bool needs_all_fragments =
      count_required_fragments(shape.data_count, shape.parity_count) == shape.get_width();
  // The completion also finds a fragment that conflicts with a committed stripe (M14).
  if ((needs_all_fragments && !has_immutable_bytes(context_.map, address.inode)) ||
      fragment_count_ >= kMaxFragmentCount) {
    return false;
  }
  SetState& state = sets_[address.set];
  std::deque<Report>& reports = state.unsent_reports;
  if (reports.size() == (state.is_sending ? 1 : 0) ||
      reports.back().fragments.stripes_size() == kMaxReportedCount) {
    reports.emplace_back();
  }
  auto& fragments = reports.back().fragments;
  fragments.add_inodes(address.inode);
  fragments.add_stripes(address.stripe);
  fragments.add_indexes(shape.index);
  fragments.add_data_counts(shape.data_count);
  fragments.add_parity_counts(shape.parity_count);
  ++fragment_count_;
  const bool is_counted = !needs_all_fragments && !is_in_maintenance();
  reports.back().has_counted_fragment |= is_counted;
  return is_counted;
}

bool RecentFragmentReporter::is_in_maintenance() const {
  const auto target = context_.map.targets.find(context_.target);
  return target != context_.map.targets.end() && target->second.maintenance_end_s() != 0 &&
         SEAMFS_RULE("S11.maintenance");
}

bool RecentFragmentReporter::is_ready_for_maintenance() const {
  return is_in_maintenance() && std::ranges::none_of(sets_, [](const auto& entry) {
           const SetState& state = entry.second;
           return std::ranges::any_of(state.unsent_reports, &Report::has_counted_fragment) ||
                  std::ranges::any_of(state.unsettled_reports, &Report::has_counted_fragment);
         });
}

void RecentFragmentReporter::send_reports() {
  for (auto& [set, state] : sets_) {
    if (context_.runtime.get_time() >= state.next_report_time) send_report(set, state);
  }
}

void RecentFragmentReporter::send_report(StripeSetId set, SetState& state) {
  const auto entry = context_.map.stripe_sets.find(set);
  if (state.is_sending || entry == context_.map.stripe_sets.end() || !SEAMFS_RULE("S11")) return;
  if (state.unsent_reports.empty()) {
    if (state.unsettled_reports.empty()) return;
    state.unsent_reports.emplace_back();  // Only asks for a receipt.
  }
  state.is_sending = true;
  state.next_report_time = context_.runtime.get_time() + kReportInterval;
  wire::FragmentRequest request = stripe::make_fragment_request({set}, 0);
  *request.mutable_report_recent() = state.unsent_reports.front().fragments;
  client_.submit(entry->second.coordinator(), std::move(request),
                 [this, set, &state](const Result<stripe::FragmentReply>& reply) {
                   state.is_sending = false;
                   if (!reply) return;
                   const wire::RecentReceipt& receipt = reply->response->receipt();
                   // A new coordinator's grace time begins only with the repeated reports.
                   const size_t max_unsent_count = receipt.scan_id() == state.scan_id ? 1 : 0;
                   handle_receipt(state, receipt);
                   if (state.unsent_reports.size() > max_unsent_count) send_report(set, state);
                 });
}

void RecentFragmentReporter::handle_receipt(SetState& state, const wire::RecentReceipt& receipt) {
  Report report = std::move(state.unsent_reports.front());
  state.unsent_reports.pop_front();
  std::deque<Report>& unsettled = state.unsettled_reports;
  if (std::exchange(state.scan_id, receipt.scan_id()) != receipt.scan_id() &&
      SEAMFS_RULE("S11.coordinator")) {
    std::ranges::move(std::exchange(unsettled, {}), std::front_inserter(state.unsent_reports));
  }
  report.index = receipt.report_index();
  if (!report.fragments.stripes().empty()) unsettled.push_back(std::move(report));
  while (!unsettled.empty() && unsettled.front().index < receipt.first_unsettled_index()) {
    fragment_count_ -= unsettled.front().fragments.stripes_size();
    unsettled.pop_front();
  }
}

}  // namespace seamfs::fragments
