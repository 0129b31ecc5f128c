#include "server/service/leases/grace_period.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::server {

GracePeriod::GracePeriod(const GroupContext& group) : group_(group) {
  // A later session has never had a map with an earlier primary.
  for (const auto& [id, session] : group.server.map.sessions) {
    if (session.creation_revision() >= group.lease_epoch || !SEAMFS_RULE("L7")) continue;
    sessions_[id].may_hold_leases = !session.is_suspended();
    unlisted_sessions_.insert(id);
  }
  awaited_sessions_ = unlisted_sessions_;
}

bool GracePeriod::erase_session(SessionId session) {
  if (!sessions_.contains(session)) return false;
  restrict_files(session, {});
  return !has_unlisted_lease_holder();
}

bool GracePeriod::erase_leases(SessionId session) {
  const auto entry = sessions_.find(session);
  return entry != sessions_.end() && std::exchange(entry->second.may_hold_leases, false) &&
         !has_unlisted_lease_holder();
}

bool GracePeriod::apply_open_files(const wire::OpenFileList& list) {
  if (list.revision() < group_.lease_epoch) return false;
  bool has_changed = false;
  for (const wire::OpenFileList::Entry& entry : list.entries()) {
    if (!sessions_.contains(entry.session())) continue;
    has_changed |= restrict_files(entry.session(), {entry.inodes().begin(), entry.inodes().end()});
  }
  if (has_changed) SEAMFS_COVER("server.grace_period_narrowed");
  return has_changed && !has_unlisted_lease_holder();
}

// Each list is complete by itself, and a file that was opened later has no leases to report.
bool GracePeriod::restrict_files(SessionId id, const std::set<InodeId>& inodes) {
  UnreportedSession& session = sessions_.at(id);
  if (!std::exchange(session.is_listed, true)) {
    unlisted_sessions_.erase(id);
    session.inodes = inodes;
    for (const InodeId inode : inodes) sessions_by_inode_[inode].insert(id);
  } else if (std::erase_if(session.inodes, [&](InodeId inode) {
               if (inodes.contains(inode)) return false;
               std::set<SessionId>& sessions = sessions_by_inode_.at(inode);
               sessions.erase(id);
               if (sessions.empty()) sessions_by_inode_.erase(inode);
               return true;
             }) == 0) {
    return false;
  }
  const auto is_requested = [this](InodeId inode) { return requested_inodes_.contains(inode); };
  if (std::ranges::none_of(session.inodes, is_requested)) awaited_sessions_.erase(id);
  if (session.inodes.empty()) sessions_.erase(id);
  if (sessions_.empty()) requested_inodes_.clear();
  return true;
}

bool GracePeriod::has_unlisted_lease_holder() const {
  return std::ranges::any_of(unlisted_sessions_,
                             [this](SessionId id) { return sessions_.at(id).may_hold_leases; });
}

void GracePeriod::count_interval() {
  const ServerContext& server = group_.server;
  for (const SessionId id : awaited_sessions_) {
    UnreportedSession& session = sessions_.at(id);
    session.timeout.count_interval(group_, id);
    const auto entry = server.map.sessions.find(id);
    if (entry == server.map.sessions.end() || entry->second.silent_revision() != 0 ||
        entry->second.state() != wire::Session::ACTIVE) {
      session.manager_contact_duration = {};
    } else if (server.manager.is_manager_responsive() && group_.can_serve()) {
      session.manager_contact_duration += server.options.heartbeat_interval;
    }
  }
}

bool GracePeriod::has_session(InodeId inode, absl::FunctionRef<bool(SessionId)> predicate) const {
  const auto listed = sessions_by_inode_.find(inode);
  if (listed == sessions_by_inode_.end()) {
    if (!unlisted_sessions_.empty()) requested_inodes_.insert(inode);
    return std::ranges::any_of(unlisted_sessions_, predicate);
  }
  if (requested_inodes_.insert(inode).second) {
    awaited_sessions_.insert(listed->second.begin(), listed->second.end());
  }
  return std::ranges::any_of(unlisted_sessions_, predicate) ||
         std::ranges::any_of(listed->second, predicate);
}

bool GracePeriod::covers_file(InodeId inode) const {
  return has_session(inode, [this](SessionId id) { return sessions_.at(id).may_hold_leases; });
}

bool GracePeriod::has_holder_in_contact(InodeId inode) const {
  return has_session(inode, [this](SessionId id) {
    return sessions_.at(id).may_hold_leases && !group_.is_out_of_contact(id);
  });
}

bool GracePeriod::covers_locks(InodeId inode) const {
  return has_session(inode, [=, this](SessionId id) { return may_hold_locks(id, inode); });
}

bool GracePeriod::is_lock_report_overdue(InodeId inode) const {
  const ServerContext& server = group_.server;
  return has_session(inode, [&](SessionId id) {
    // The manager has found a dead client silent by then, and a returning one has reconnected.
    const Duration timeout =
        server.clients.get_contacts().get_renewal_bound(id) + server.options.callback_timeout;
    return sessions_.at(id).manager_contact_duration > timeout && may_hold_locks(id, inode);
  });
}

bool GracePeriod::may_hold_locks(SessionId session, InodeId inode) const {
  if (!sessions_.at(session).may_use_file(inode)) return false;
  const auto entry = group_.server.map.sessions.find(session);
  // A session that has resumed may have taken new locks.
  return entry == group_.server.map.sessions.end() || !entry->second.is_suspended() ||
         std::ranges::count(entry->second.suspensions().rbegin()->unlocked_inodes(), inode) == 0;
}

void GracePeriod::collect_blocking_sessions(const std::set<InodeId>& inodes,
                                            const std::set<InodeId>& locked_inodes,
                                            BlockingSessions& sessions) const {
  for (const SessionId id : awaited_sessions_) {
    const UnreportedSession& session = sessions_.at(id);
    bool is_needed =
        std::ranges::any_of(inodes, std::bind_front(&UnreportedSession::may_use_file, &session));
    // Any read of its files waits too.
    bool is_awaited = session.may_hold_leases && (session.is_listed || !requested_inodes_.empty());
    for (const InodeId inode : locked_inodes) {
      if (!may_hold_locks(id, inode)) continue;
      is_needed = is_awaited = true;
      if (group_.server.map.sessions.at(id).is_suspended()) {
        sessions.possibly_locked_files.emplace(id, inode);
      }
    }
    if (is_awaited) session.timeout.collect_if_overdue(group_.server, id, sessions);
    if (is_needed && session.may_hold_leases &&
        group_.server.clients.get_contacts().is_marked_silent(id)) {
      sessions.lease_holders.insert(id);
    }
  }
}

}  // namespace seamfs::server
