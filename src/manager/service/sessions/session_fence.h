#pragma once

#include "shared/common/range_set.h"
#include "shared/common/runtime.h"
#include "shared/protocol/control.pb.h"

namespace seamfs {

// Decides when a suspended or expiring session has no valid renewal in any group (L5).
//
// A new primary must assume that its predecessor has just renewed the session, so it may be
// replaced before it can report that. But once a primary serves and refuses the session, all
// earlier ones have stopped (R3), and all later ones refuse it too. The group's renewals have
// therefore run out one renewal's duration after that report, whoever leads it by then.
class SessionFence {
 public:
  // `report` must concern the session's current suspension or expiry.
  void add_report(const wire::SessionReport::Fence& report, TimePoint now);
  // `renewal_bound` covers a renewal on the manager's clock.
  [[nodiscard]] bool is_complete(size_t group_count, Duration renewal_bound, TimePoint now) const;

 private:
  RangeSet fenced_groups_;
  RangeSet refusing_groups_;     // Includes fenced_groups_.
  TimePoint last_refusal_time_;  // When refusing_groups_ last grew by a group that was not fenced.
};

}  // namespace seamfs
