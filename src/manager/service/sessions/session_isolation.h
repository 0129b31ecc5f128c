#pragma once

#include <set>
#include <utility>

#include "shared/common/types.h"

namespace seamfs {

// Tells whether a client that the manager hears is absent all the same: it reports that it reaches
// no server, and a primary keeps waiting for it (L14). All times are active times.
class SessionIsolation {
 public:
  void record_client_report(bool is_isolated, TimePoint now);
  // The session has owed `target` a reply for its timeout, and another client waits for that.
  void record_overdue_report(TargetId target, TimePoint now);

  [[nodiscard]] bool is_unresponsive(TimePoint now) const;
  // Returns for how long the client has been reporting that it reaches no server.
  [[nodiscard]] Duration get_duration(TimePoint now) const;
  // Returns the targets that have reported the session since the last call.
  std::set<TargetId> take_waiting_targets() { return std::exchange(waiting_targets_, {}); }

 private:
  bool is_isolated_ = false;
  TimePoint report_time_;
  Duration isolation_duration_{};  // Covered by consecutive reports with is_isolated.
  TimePoint overdue_time_;
  Duration overdue_duration_{};
  std::set<TargetId> waiting_targets_;
};

}  // namespace seamfs
