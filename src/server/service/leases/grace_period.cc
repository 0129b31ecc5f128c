#include "server/service/leases/grace_period.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::server {

GracePeriod::GracePeriod(const GroupContext& group) : group_(group) {
  // A later session has never had a map with an earlier primary.
  for (const auto& [id, session] : group.server.map.sessions) {
    if (session.creation_revision() >= group.lease_epoch || !SEAMFS_RULE("L7")) continue;
    sessions_.try_emplace(id);
    if (session.is_suspended()) continue;
    lease_holders_.insert(id);
    unlisted_sessions_.insert(id);
  }
}

bool GracePeriod::erase_session(SessionId session) {
  erase_leases(session);
  return sessions_.erase(session) > 0 && unlisted_sessions_.empty();
}

bool GracePeriod::erase_leases(SessionId session) {
  if (lease_holders_.erase(session) == 0) return false;
  unlisted_sessions_.erase(session);
  for (const InodeId inode : sessions_.at(session).inodes) {
    std::set<SessionId>& holders = sessions_by_inode_[inode];
    holders.erase(session);
    if (holders.empty()) sessions_by_inode_.erase(inode);
  }
  return unlisted_sessions_.empty();
}

bool GracePeriod::apply_open_files(const wire::OpenFileList& list) {
  if (list.revision() < group_.lease_epoch) return false;
  bool has_changed = false;
  for (const wire::OpenFileList::Entry& entry : list.entries()) {
    const auto session = sessions_.find(entry.session());
    if (session == sessions_.end() || std::exchange(session->second.is_listed, true)) continue;
    SEAMFS_COVER("server.grace_period_narrowed");
    has_changed = true;
    session->second.inodes.insert(entry.inodes().begin(), entry.inodes().end());
    if (unlisted_sessions_.erase(entry.session()) == 0) continue;
    for (const InodeId inode : entry.inodes()) sessions_by_inode_[inode].insert(entry.session());
  }
  return has_changed && unlisted_sessions_.empty();
}

void GracePeriod::count_interval() {
  const ServerContext& server = group_.server;
  for (auto& [id, session] : sessions_) {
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

bool GracePeriod::covers_file(InodeId inode) const {
  return !unlisted_sessions_.empty() || sessions_by_inode_.contains(inode);
}

bool GracePeriod::has_holder_in_contact(InodeId inode) const {
  const auto is_in_contact = [this](SessionId id) { return !group_.is_out_of_contact(id); };
  const auto holders = sessions_by_inode_.find(inode);
  return std::ranges::any_of(unlisted_sessions_, is_in_contact) ||
         (holders != sessions_by_inode_.end() &&
          std::ranges::any_of(holders->second, is_in_contact));
}

bool GracePeriod::covers_locks(InodeId inode) const {
  return std::ranges::any_of(sessions_,
                             [&](const auto& entry) { return may_hold_locks(entry.first, inode); });
}

bool GracePeriod::is_lock_report_overdue(InodeId inode) const {
  const ServerContext& server = group_.server;
  return std::ranges::any_of(sessions_, [&](const auto& entry) {
    // The manager has found a dead client silent by then, and a returning one has reconnected.
    const Duration timeout = server.clients.get_contacts().get_renewal_bound(entry.first) +
                             server.options.callback_timeout;
    return entry.second.manager_contact_duration > timeout && may_hold_locks(entry.first, inode);
  });
}

bool GracePeriod::may_hold_locks(SessionId session, InodeId inode) const {
  if (!sessions_.at(session).may_use_file(inode)) return false;
  const auto entry = group_.server.map.sessions.find(session);
  // A session that has resumed may have taken new locks.
  return entry == group_.server.map.sessions.end() || !entry->second.is_suspended() ||
         std::ranges::count(entry->second.suspensions().rbegin()->unlocked_inodes(), inode) == 0;
}

void GracePeriod::collect_unlisted_sessions(std::set<SessionId>& sessions) const {
  for (const auto& [id, session] : sessions_) {
    if (!session.is_listed) sessions.insert(id);
  }
}

void GracePeriod::collect_blocking_sessions(const std::set<InodeId>& inodes,
                                            const std::set<InodeId>& locked_inodes,
                                            BlockingSessions& sessions) const {
  for (const auto& [id, session] : sessions_) {
    const bool may_hold_leases = lease_holders_.contains(id);
    bool is_needed =
        std::ranges::any_of(inodes, std::bind_front(&UnreportedSession::may_use_file, &session));
    // Any read of its files waits too.
    bool is_awaited = may_hold_leases && (!session.is_listed || !session.inodes.empty());
    for (const InodeId inode : locked_inodes) {
      if (!may_hold_locks(id, inode)) continue;
      is_needed = is_awaited = true;
      if (group_.server.map.sessions.at(id).is_suspended()) {
        sessions.possibly_locked_files.emplace(id, inode);
      }
    }
    if (is_awaited) session.timeout.collect_if_overdue(group_.server, id, sessions);
    if (is_needed && may_hold_leases && group_.server.clients.get_contacts().is_marked_silent(id)) {
      sessions.lease_holders.insert(id);
    }
  }
}

}  // namespace seamfs::server
