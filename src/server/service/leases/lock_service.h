#pragma once

#include <map>
#include <set>

#include "server/service/files/wait_queues.h"
#include "server/service/leases/callback_tracker.h"
#include "server/service/leases/lock_table.h"
#include "server/service/reply_timeout.h"

namespace seamfs::server {

// Serves the lock requests of one group. As in Linux, only held locks block a request, and
// blocked requests are retried in order of arrival. Deadlocks are not detected.
//
// A lock that an absent client holds costs it its session (L10). So a request that has waited is
// granted only after its client has answered a probe, and the lock is reserved for it meanwhile.
class LockService {
 public:
  LockService(GroupContext& group, CallbackTracker& callbacks)
      : group_(group), callbacks_(callbacks), queues_(group) {}

  // These two require can_serve().
  void handle_request(Request request);
  void process_waiters();

  // Fails if there are too many locks, or one conflicts with a lock of another session.
  [[nodiscard]] Status validate_report(SessionId session, const wire::LeaseReport& report) const;
  void replace_session(SessionId session, const wire::LeaseReport& report);
  void erase_files(const RangeSet& inodes);
  // To be called once per heartbeat interval.
  void check_timeouts(BlockingSessions& blocking_sessions);

  // True if a request other than a lock test waits for the file.
  [[nodiscard]] bool has_waiting_change(InodeId inode) const;
  WaitQueues& get_queues() { return queues_; }

 private:
  // Returns false if the request must wait.
  bool try_to_answer(const Request& request);
  // True if the queued request could be granted, but its client may be absent by now.
  [[nodiscard]] bool needs_probe(const Request& request) const;
  [[nodiscard]] bool is_reserved(const Request& request) const;
  // Reserves the lock and sends a probe, unless the client has been silent for too long.
  void probe_waiter(const Request& request);
  [[nodiscard]] std::vector<SessionId> list_silent_holders(const Request& request) const;
  // Adds the holders that a request has long waited for, and that send nothing here (L14).
  void collect_unreachable_holders(BlockingSessions& blocking_sessions);

  GroupContext& group_;
  CallbackTracker& callbacks_;
  LockTable table_;
  WaitQueues queues_;
  std::map<SessionId, Duration> wait_time_by_holder_;  // Since the holder's last message.
  // When a session has last sent a request that was queued, or answered a probe.
  std::map<SessionId, TimePoint> contact_times_;
  std::set<std::pair<InodeId, SessionId>> pending_probes_;
  // Has each file with a request that needs a probe. Each pass over its queue rebuilds the entry.
  std::map<InodeId, LockTable> reserved_locks_;
};

}  // namespace seamfs::server
