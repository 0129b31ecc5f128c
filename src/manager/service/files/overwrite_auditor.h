#pragma once

#include <map>

#include "manager/service/files/inode_table.h"
#include "manager/service/sessions/session_table.h"

namespace seamfs {

// Audits the overwrites of write-once files that primaries have refused (M14). Many primaries
// report one mistake, so a session gets one event for each file in a minute.
class OverwriteAuditor {
 public:
  OverwriteAuditor(ControlState& state, InodeTable& inodes, SessionTable& sessions)
      : state_(state), inodes_(inodes), sessions_(sessions) {}

  void handle_report(const wire::SessionReport& report);
  // Called periodically.
  void append_events();

 private:
  using Key = std::pair<SessionId, InodeId>;

  // May fail with kCacheMiss.
  Status append_event(Key key, uint64_t offset);

  ControlState& state_;
  InodeTable& inodes_;
  SessionTable& sessions_;
  std::map<Key, uint64_t> unaudited_offsets_;
  std::map<Key, TimePoint> report_times_;  // Active times, within the last minute.
};

}  // namespace seamfs
