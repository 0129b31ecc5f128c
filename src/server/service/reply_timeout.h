#pragma once

#include <set>

#include "server/service/context.h"

namespace seamfs::server {

// The sessions whose end another client waits for. See wire::SessionReport.
struct BlockingSessions {
  std::set<SessionId> silent;
  std::set<SessionId> overdue;
};

// Measures how long a session has owed a reply. It counts heartbeat intervals and not elapsed
// time, so a stall of this server counts as one interval.
class ReplyTimeout {
 public:
  // To be called once per heartbeat interval. Suspects the session after the timeout (L9).
  void count_interval(const GroupContext& group, SessionId session);
  // Another client needs the reply. Adds the session to `sessions` if it must end for that (L10).
  void collect_if_blocking(const ServerContext& server, SessionId session,
                           BlockingSessions& sessions) const;
  [[nodiscard]] Duration get_waited_time() const { return waited_time_; }

 private:
  Duration waited_time_{};
  Duration waited_time_with_manager_{};
};

}  // namespace seamfs::server
