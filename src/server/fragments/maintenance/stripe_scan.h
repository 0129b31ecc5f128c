#pragma once

#include "server/fragments/maintenance/stripe_plan.h"

namespace seamfs::fragments {

// Selects the stripes of a set for one goal. It does no I/O, and none of its decisions can lose
// data. Its position survives changes of the set's epoch.
class StripeScan {
 public:
  virtual ~StripeScan() = default;

  // Returns what to list now, if anything. After a failed listing it is called again.
  virtual std::optional<ListingRange> select_range(const MemberTable& members, TimePoint now) = 0;
  // `page` answers the last result of select_range().
  virtual void add_page(StripePage page, const MemberTable& members, TimePoint now) = 0;
  // Each returned stripe is later passed to record_result().
  virtual std::optional<StripeState> take_stripe(TimePoint now) = 0;
  virtual void record_result(const StripeState& state,
                             const Result<wire::MaintenanceResult>& result, TimePoint now) = 0;
  // The epoch or the running members have changed. A listing in progress is dropped.
  virtual void handle_member_change(const MemberTable& members, TimePoint now) = 0;
};

}  // namespace seamfs::fragments
