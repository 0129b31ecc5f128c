#pragma once

#include <deque>
#include <set>

#include "server/fragments/maintenance/stripe_scan.h"

namespace seamfs::fragments {

// Passes every stripe of a set to one goal. It lists again from the first stripe whose task failed.
class FullScan final : public StripeScan {
 public:
  explicit FullScan(Goal goal) : goal_(goal) {}

  std::optional<ListingRange> select_range(const MemberTable& members, TimePoint now) override;
  void add_page(StripePage page, const MemberTable& members, TimePoint now) override;
  std::optional<StripeState> take_stripe(TimePoint now) override;
  void record_result(const StripeState& state, const Result<wire::MaintenanceResult>& result,
                     TimePoint now) override;
  void handle_member_change(const MemberTable& members, TimePoint now) override;

  void start_pass(StripeKey first_key = {});
  // Keeps the position.
  void set_is_paused(bool is_paused);
  // The pass has finished all stripes below this key.
  [[nodiscard]] StripeKey get_position() const;
  [[nodiscard]] bool is_finished() const { return get_position() == kEndKey; }
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }  // In this pass.

 private:
  void drop_queue();

  const Goal goal_;
  bool is_paused_ = false;
  bool is_listing_outdated_ = false;  // The cursor has moved back since select_range().
  StripeKey cursor_ = kEndKey;
  StripeKey retry_key_ = kEndKey;
  TimePoint retry_time_;
  std::deque<ListedStripe> queue_;
  std::multiset<StripeKey> running_keys_;
  uint64_t written_bytes_ = 0;
};

}  // namespace seamfs::fragments
