#pragma once

#include <set>

#include "server/service/context.h"

namespace seamfs::server {

// The sessions that another client waits for. See wire::SessionReport.
struct BlockingSessions {
  std::set<SessionId> lease_holders;  // These are silent.
  std::set<SessionId> lock_holders;   // These are silent, or send nothing to this target.
  std::set<SessionId> overdue;
  std::set<std::pair<SessionId, InodeId>> possibly_locked_files;
};

// Measures how long a session has owed a reply. It counts heartbeat intervals and not elapsed
// time, so a stall of this server counts as one interval.
class ReplyTimeout {
 public:
  // To be called once per heartbeat interval. Suspects the session after the timeout (L9).
  void count_interval(const GroupContext& group, SessionId session);
  // Another client needs the reply. Adds the session to `sessions` after the timeout (L14).
  void collect_if_overdue(const ServerContext& server, SessionId session,
                          BlockingSessions& sessions) const;
  [[nodiscard]] Duration get_waited_time() const { return waited_time_; }

 private:
  Duration waited_time_{};
  Duration waited_time_with_manager_{};
};

}  // namespace seamfs::server
