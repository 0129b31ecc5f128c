#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "server/service/reply_timeout.h"

namespace seamfs::server {

// The sessions that have not reported to a new primary, and the files on which each of them may
// hold leases or locks (L7). That is every file, until the manager has listed its open files.
class GracePeriod {
 public:
  explicit GracePeriod(const GroupContext& group);

  // Both return true if the grace period of a file may have ended.
  bool erase_session(SessionId session);
  bool apply_open_files(const wire::OpenFileList& list);
  // To be called once per heartbeat interval.
  void count_interval();

  [[nodiscard]] bool is_over() const { return sessions_.empty(); }
  [[nodiscard]] bool covers_file(InodeId inode) const;
  // True if an unreported session that is not out of contact may hold leases on the file.
  [[nodiscard]] bool has_holder_in_contact(InodeId inode) const;
  void collect_unlisted_sessions(std::set<SessionId>& sessions) const;
  // Writes, locks or truncations wait for `inodes`.
  void collect_blocking_sessions(const std::set<InodeId>& inodes, BlockingSessions& sessions) const;

 private:
  struct UnreportedSession {
    ReplyTimeout timeout;
    std::vector<InodeId> inodes;
  };

  const GroupContext& group_;
  std::map<SessionId, UnreportedSession> sessions_;
  std::set<SessionId> unlisted_sessions_;  // Their open files are unknown.
  std::map<InodeId, std::set<SessionId>> sessions_by_inode_;
};

}  // namespace seamfs::server
