#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <vector>

#include "server/service/reply_timeout.h"

namespace seamfs::server {

// The sessions that have not reported to a new primary, and the files on which each of them may
// hold leases or locks (L7). That is every file, until the manager has listed its open files.
// A client reports only to the groups of its open files, so a listed session is awaited only once
// a request here has named one of them.
class GracePeriod {
 public:
  explicit GracePeriod(const GroupContext& group);

  // These three return true if the grace period of a file may have ended.
  bool erase_session(SessionId session);
  // The session has been suspended, and may hold only locks (L12).
  bool erase_leases(SessionId session);
  bool apply_open_files(const wire::OpenFileList& list);
  // To be called once per heartbeat interval.
  void count_interval();

  [[nodiscard]] bool awaits_report() const { return !awaited_sessions_.empty(); }
  // True if an unreported session may hold leases on the file, which must be one of this group.
  [[nodiscard]] bool covers_file(InodeId inode) const;
  [[nodiscard]] bool covers_locks(InodeId inode) const;
  // As GroupContext::is_lock_report_overdue().
  [[nodiscard]] bool is_lock_report_overdue(InodeId inode) const;
  // As covers_file(), but disregards the sessions that are out of contact.
  [[nodiscard]] bool has_holder_in_contact(InodeId inode) const;
  // Adds the sessions to ask the manager about. A listed one may have closed the file since.
  void collect_awaited_sessions(std::set<SessionId>& sessions) const {
    sessions.insert(awaited_sessions_.begin(), awaited_sessions_.end());
  }
  // Writes or truncations wait for `inodes`, and lock requests for `locked_inodes`.
  void collect_blocking_sessions(const std::set<InodeId>& inodes,
                                 const std::set<InodeId>& locked_inodes,
                                 BlockingSessions& sessions) const;

 private:
  struct UnreportedSession {
    ReplyTimeout timeout;
    Duration manager_contact_duration{};  // For which the manager has not found it silent.
    bool is_listed = false;
    bool may_hold_leases = false;
    std::set<InodeId> inodes;

    [[nodiscard]] bool may_use_file(InodeId inode) const {
      return !is_listed || inodes.contains(inode);
    }
  };

  [[nodiscard]] bool may_hold_locks(SessionId session, InodeId inode) const;
  // True if `predicate` holds for an unreported session that may have the file open. Such sessions
  // are awaited from then on.
  bool has_session(InodeId inode, absl::FunctionRef<bool(SessionId)> predicate) const;
  [[nodiscard]] bool has_unlisted_lease_holder() const;
  // Returns true if that has changed the session's files.
  bool restrict_files(SessionId id, const std::set<InodeId>& inodes);

  const GroupContext& group_;
  std::map<SessionId, UnreportedSession> sessions_;
  std::set<SessionId> unlisted_sessions_;                     // Their open files are unknown.
  std::map<InodeId, std::set<SessionId>> sessions_by_inode_;  // The listed ones.
  mutable std::set<InodeId> requested_inodes_;  // While a session could have them open.
  mutable std::set<SessionId> awaited_sessions_;
};

}  // namespace seamfs::server
