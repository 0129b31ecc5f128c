#include "server/fragments/maintenance/full_scan.h"

namespace seamfs::fragments {
namespace {

constexpr size_t kMinQueuedCount = 256;
constexpr Duration kRetryDelay = std::chrono::seconds(1);

}  // namespace

void FullScan::start_pass(StripeKey first_key) {
  retry_key_ = first_key;
  retry_time_ = {};
  written_bytes_ = 0;
}

StripeKey FullScan::get_position() const {
  return std::min({cursor_, retry_key_, queue_.empty() ? kEndKey : queue_.front().get_key(),
                   running_keys_.empty() ? kEndKey : *running_keys_.begin()});
}

void FullScan::set_is_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (is_paused) drop_queue();
}

void FullScan::handle_member_change(const MemberTable& /*members*/, TimePoint /*now*/) {
  drop_queue();
}

void FullScan::drop_queue() {
  if (queue_.empty()) return;
  cursor_ = queue_.front().get_key();
  queue_.clear();
  is_listing_outdated_ = true;
}

std::optional<ListingRange> FullScan::select_range(const MemberTable& /*members*/, TimePoint now) {
  if (cursor_ == kEndKey && queue_.empty() && running_keys_.empty() && now >= retry_time_) {
    cursor_ = std::exchange(retry_key_, kEndKey);
  }
  if (is_paused_ || cursor_ == kEndKey || queue_.size() >= kMinQueuedCount) return std::nullopt;
  is_listing_outdated_ = false;
  return ListingRange{.first = cursor_};
}

void FullScan::add_page(StripePage page, const MemberTable& members, TimePoint /*now*/) {
  if (is_listing_outdated_ || is_paused_) return;
  cursor_ = page.next_key;
  for (ListedStripe& stripe : page.stripes) {
    if (plan_stripe_action({stripe, goal_}, members, 0).kind != StripeAction::Kind::kKeep) {
      queue_.push_back(std::move(stripe));
    }
  }
}

std::optional<StripeState> FullScan::take_stripe(TimePoint /*now*/) {
  if (queue_.empty()) return std::nullopt;
  StripeState state{std::move(queue_.front()), goal_};
  queue_.pop_front();
  running_keys_.insert(state.stripe.get_key());
  return state;
}

void FullScan::record_result(const StripeState& state,
                             const Result<wire::MaintenanceResult>& result, TimePoint now) {
  running_keys_.extract(state.stripe.get_key());
  if (result) {
    written_bytes_ += result->written_bytes();
  } else if (result.error().code != ENOENT) {  // The stripe was collected, or repair takes over.
    retry_key_ = std::min(retry_key_, state.stripe.get_key());
    retry_time_ = now + kRetryDelay;
  }
}

}  // namespace seamfs::fragments
