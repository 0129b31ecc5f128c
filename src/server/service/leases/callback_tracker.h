#pragma once

#include <map>

#include "server/service/context.h"
#include "server/service/leases/lease_table.h"
#include "server/service/reply_timeout.h"

namespace seamfs::server {

// The callbacks of one group that are not complete. Delivers each over the holder's current
// connection, again after each report, until the holder completes it or ends.
class CallbackTracker {
 public:
  explicit CallbackTracker(GroupContext& group) : group_(group) {}

  // Assigns the ID. `on_complete` also runs if the session ends or is suspended, if the file is
  // deleted, and for a flush if the holder is out of contact (L9). It never runs from within this
  // call.
  void send(SessionId holder, InodeId inode, wire::Callback callback, Task on_complete);
  void handle_receipt(SessionId holder, uint64_t id);
  void handle_completion(SessionId holder, uint64_t id);
  // Follows a report. Completes the revokes of leases that `leases` no longer has, because a
  // resent request may obtain a new lease with the same ID.
  void resend_all(SessionId holder, const LeaseTable& leases);
  void complete_session(SessionId holder);
  void complete_files(const RangeSet& inodes);
  // To be called once per heartbeat interval.
  void check_timeouts(BlockingSessions& blocking_sessions);

 private:
  using Key = std::pair<SessionId, uint64_t>;
  struct Pending {
    InodeId inode = 0;
    wire::Callback callback;
    Task on_complete;
    std::optional<TimePoint> receipt_time;
    ReplyTimeout timeout;
  };

  [[nodiscard]] std::vector<Key> list_keys(SessionId holder) const;
  void transmit(SessionId holder, Pending& pending);
  void complete(const std::vector<Key>& keys);

  GroupContext& group_;
  std::map<Key, Pending> pending_;
  uint64_t last_id_ = 0;
};

}  // namespace seamfs::server
