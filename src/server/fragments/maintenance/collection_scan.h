#pragma once

#include <deque>
#include <set>

#include "server/fragments/maintenance/collection_options.h"
#include "server/fragments/maintenance/stripe_scan.h"
#include "shared/common/range_set.h"

namespace seamfs::fragments {

// Selects the stripes whose references are checked: all that are suspected of wasting space, and a
// rotating sample of the others. See journal/decisions/stripe-collection.md.
class CollectionScan final : public StripeScan {
 public:
  CollectionScan(const CollectionOptions& options, uint32_t first_sweep_index, TimePoint now)
      : options_(options), sweep_index_(first_sweep_index), credit_time_(now) {}

  std::optional<ListingRange> select_range(const MemberTable& members, TimePoint now) override;
  void add_page(StripePage page, const MemberTable& members, TimePoint now) override;
  std::optional<StripeState> take_stripe(TimePoint now) override;
  void record_result(const StripeState& state, const Result<wire::MaintenanceResult>& result,
                     TimePoint now) override;
  void handle_member_change(const MemberTable& /*members*/, TimePoint /*now*/) override {}

  void add_suspects(InodeId inode, ByteRange stripes);
  // As add_suspects(), for stripes that have lost references.
  void record_crop(InodeId inode, ByteRange stripes, TimePoint now);
  // True for a limited time after a crop or a deletion, while further stripes await their check.
  [[nodiscard]] bool is_reclaiming(TimePoint now) const;

 private:
  struct Candidate {
    ListedStripe stripe;
    TimePoint check_time;
  };

  [[nodiscard]] ListingRange select_suspects();
  [[nodiscard]] uint64_t get_skipped_buckets() const;
  void add_candidate(std::deque<Candidate>& queue, ListedStripe stripe, TimePoint now);

  const CollectionOptions options_;
  std::optional<ListingRange> suspect_range_;  // Of the last listing, unless it was the sweep's.
  std::map<InodeId, RangeSet> suspects_;       // Not yet listed.
  StripeKey suspect_cursor_;
  std::deque<Candidate> suspect_queue_;
  std::deque<Candidate> sample_queue_;
  // The valid entries of both queues. True for those of `sample_queue_`.
  std::map<StripeKey, bool> queued_stripes_;
  std::multiset<StripeKey> running_samples_;
  size_t running_count_ = 0;
  std::optional<TimePoint> last_reclamation_time_;
  std::optional<TimePoint> first_crop_time_;  // Of the current series, since the last deletion.
  TimePoint last_crop_time_;
  double dead_byte_budget_ = 0;

  StripeKey sweep_cursor_;
  uint64_t sweep_index_;
  uint64_t sweep_skipped_buckets_ = 0;  // Of the last listing.
  uint64_t stripe_count_ = 0;           // Estimated, in the current sweep so far.
  uint64_t previous_stripe_count_ = 0;
  bool has_found_waste_ = false;  // In the current sweep.
  TimePoint next_sweep_time_;
  double check_credit_ = 0;
  TimePoint credit_time_;
};

}  // namespace seamfs::fragments
