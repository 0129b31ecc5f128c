#include "server/fragments/maintenance/completion_scan.h"

#include <algorithm>
#include <bit>

#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

using namespace std::chrono_literals;

// From the first report of a stripe to its task. A writer resends a stalled fragment sooner.
constexpr Duration kGraceTime = 2s;
constexpr Duration kOverloadGraceTime = 10s;
// A stripe that is unsettled for this long after its grace time counts as incomplete.
constexpr Duration kMaxTaskTime = 2s;
// The members then forget its fragments. A new coordinator finds it by the pass of its new epoch.
constexpr Duration kRetentionTime = 20s;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 10s;
constexpr int kRetryAgeDivisor = 8;
constexpr size_t kMaxCandidateCount = size_t{1} << 18;
// For settled stripes. A duplicate that is reported later counts as incomplete until its task ends.
constexpr Duration kHistoryRetentionTime = 60s;
constexpr size_t kMaxSettledHistoryCount = size_t{1} << 16;

}  // namespace

Result<wire::RecentReceipt> CompletionScan::add_report(
    const wire::FragmentRequest::ReportRecent& report, TimePoint now) {
  const int count = report.stripes_size();
  if (report.inodes_size() != count || report.indexes_size() != count ||
      report.data_counts_size() != count || report.parity_counts_size() != count) {
    return make_error(EINVAL, "the fields of a report differ from stripes_size={}", count);
  }
  if (arrivals_.size() + queue_.size() >= kMaxCandidateCount) {
    return make_error(EAGAIN, "set={} has {} unsettled stripes", set_, kMaxCandidateCount);
  }
  expire_histories(now);
  ++report_index_;
  wire::FragmentShape encoded_shape;
  for (int index = 0; index < count; ++index) {
    encoded_shape.set_index(report.indexes(index));
    encoded_shape.set_data_count(report.data_counts(index));
    encoded_shape.set_parity_count(report.parity_counts(index));
    const auto shape = stripe::decode_shape(encoded_shape);
    SEAMFS_RETURN_IF_ERROR(shape);
    add_fragment({report.inodes(index), report.stripes(index)}, *shape, now);
  }
  const auto retained = std::ranges::find_if(unsettled_reports_, [now](const auto& entry) {
    return now - entry.second.time < kRetentionTime;
  });
  wire::RecentReceipt receipt;
  receipt.set_scan_id(scan_id_);
  receipt.set_report_index(report_index_);
  receipt.set_first_unsettled_index(retained != unsettled_reports_.end() ? retained->first
                                                                         : report_index_ + 1);
  return receipt;
}

void CompletionScan::add_fragment(StripeKey key, stripe::FragmentShape shape, TimePoint now) {
  const auto [entry, is_new] = matches_.try_emplace(key, Match{.report_index = report_index_});
  if (is_new) {
    arrivals_.push_back({key, shape.data_count, shape.parity_count, report_index_});
    ++unsettled_reports_.try_emplace(report_index_, UnsettledReport{now})
          .first->second.stripe_count;
  }
  update_history(key, shape, is_new);
  Match& match = entry->second;
  match.has_duplicate |= (match.indexes >> shape.index & 1) != 0;
  match.indexes |= 1U << shape.index;
  if (std::cmp_less(std::popcount(match.indexes), shape.get_width()) || match.has_duplicate) return;
  settle_stripe(key, match.report_index, now);
  matches_.erase(entry);
}

void CompletionScan::update_history(StripeKey key, stripe::FragmentShape shape,
                                    bool is_new_candidate) {
  History& history = histories_[key];
  if (is_new_candidate) {
    history.report_indexes.push_back(report_index_);
    if (history.is_complete) ++unsettled_reports_.at(report_index_).complete_counts[key.first];
  }
  history.indexes |= 1U << shape.index;
  if (history.is_complete || std::cmp_less(std::popcount(history.indexes), shape.get_width()) ||
      !SEAMFS_RULE("repair.reported_indexes")) {
    return;
  }
  history.is_complete = true;
  for (const uint64_t report_index : history.report_indexes) {
    ++unsettled_reports_.at(report_index).complete_counts[key.first];
  }
}

void CompletionScan::expire_histories(TimePoint now) {
  for (; !history_expirations_.empty(); history_expirations_.pop_front()) {
    const auto& [time, key] = history_expirations_.front();
    if (now < time && history_expirations_.size() <= kMaxSettledHistoryCount) return;
    const auto entry = histories_.find(key);
    if (entry != histories_.end() && entry->second.report_indexes.empty()) histories_.erase(entry);
  }
}

void CompletionScan::settle_stripe(StripeKey key, uint64_t report_index, TimePoint now) {
  History& history = histories_.at(key);
  history.report_indexes.erase(std::ranges::find(history.report_indexes, report_index));
  if (history.report_indexes.empty()) {
    history_expirations_.emplace_back(now + kHistoryRetentionTime, key);
  }
  UnsettledReport& report = unsettled_reports_.at(report_index);
  if (history.is_complete && --report.complete_counts.at(key.first) == 0) {
    report.complete_counts.erase(key.first);
  }
  if (--report.stripe_count == 0) unsettled_reports_.erase(report_index);
}

Duration CompletionScan::get_grace_time() const {
  return is_overloaded_ ? kOverloadGraceTime : kGraceTime;
}

void CompletionScan::queue_due_candidates(TimePoint now) {
  for (; !arrivals_.empty(); arrivals_.pop_front()) {
    const Candidate& candidate = arrivals_.front();
    const auto match = matches_.find(candidate.key);
    if (match == matches_.end() || match->second.report_index != candidate.report_index) continue;
    if (now - unsettled_reports_.at(candidate.report_index).time < get_grace_time()) return;
    // A fragment that is reported from now on begins another candidate, and so another listing.
    matches_.erase(match);
    queue_.emplace(now, candidate);
  }
}

std::optional<StripeState> CompletionScan::take_stripe(TimePoint now) {
  queue_due_candidates(now);
  if (queue_.empty() || queue_.begin()->first > now) return std::nullopt;
  const Candidate candidate = queue_.extract(queue_.begin()).mapped();
  running_candidates_.emplace(candidate.key, candidate);
  return StripeState{{.address = {set_, candidate.key.first, candidate.key.second},
                      .data_count = candidate.data_count,
                      .parity_count = candidate.parity_count},
                     wire::MaintenanceTask::COMPLETE};
}

void CompletionScan::record_result(const StripeState& state,
                                   const Result<wire::MaintenanceResult>& result, TimePoint now) {
  // Of several candidates of one stripe, a success settles the oldest, whose fragments any running
  // task has listed, and a failure postpones the newest.
  const auto [first, end] = running_candidates_.equal_range(state.stripe.get_key());
  const Candidate candidate = running_candidates_.extract(result ? first : std::prev(end)).mapped();
  if (result) {
    if (result->is_unfinished()) unfinished_stripes_.push_back(candidate.key);
    return settle_stripe(candidate.key, candidate.report_index, now);
  }
  const Duration age = now - unsettled_reports_.at(candidate.report_index).time;
  queue_.emplace(now + std::clamp(age / kRetryAgeDivisor, kMinRetryDelay, kMaxRetryDelay),
                 candidate);
}

void CompletionScan::handle_member_change(const MemberTable& /*members*/, TimePoint now) {
  for (const auto& [time, candidate] : std::exchange(queue_, {})) {
    queue_.emplace(now + kMinRetryDelay, candidate);
  }
}

uint64_t CompletionScan::count_overdue_stripes(
    TimePoint now, absl::FunctionRef<bool(InodeId)> is_immutable) const {
  uint64_t count = 0;
  for (const auto& [index, report] : unsettled_reports_) {
    if (now - report.time < get_grace_time() + kMaxTaskTime) break;
    count += report.stripe_count;
    for (const auto& [inode, complete_count] : report.complete_counts) {
      if (!is_immutable(inode)) count -= complete_count;
    }
  }
  return count;
}

}  // namespace seamfs::fragments
