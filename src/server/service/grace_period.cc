#include "server/service/grace_period.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::server {

GracePeriod::GracePeriod(const GroupContext& group) : group_(group) {
  // A later session has never had a map with an earlier primary.
  for (const auto& [id, session] : group.server.map.sessions) {
    if (session.creation_revision() >= group.lease_epoch || !SEAMFS_RULE("L7")) continue;
    sessions_.try_emplace(id);
    unlisted_sessions_.insert(id);
  }
}

bool GracePeriod::erase_session(SessionId session) {
  const auto entry = sessions_.extract(session);
  if (entry.empty()) return false;
  unlisted_sessions_.erase(session);
  for (const InodeId inode : entry.mapped().inodes) {
    std::set<SessionId>& holders = sessions_by_inode_[inode];
    holders.erase(session);
    if (holders.empty()) sessions_by_inode_.erase(inode);
  }
  return unlisted_sessions_.empty();
}

bool GracePeriod::apply_open_files(const wire::OpenFileList& list) {
  if (unlisted_sessions_.empty() || list.revision() < group_.lease_epoch) return false;
  for (const wire::OpenFileList::Entry& entry : list.entries()) {
    if (unlisted_sessions_.erase(entry.session()) == 0) continue;
    SEAMFS_COVER("server.grace_period_narrowed");
    sessions_.at(entry.session()).inodes.assign(entry.inodes().begin(), entry.inodes().end());
    for (const InodeId inode : entry.inodes()) sessions_by_inode_[inode].insert(entry.session());
  }
  return unlisted_sessions_.empty();
}

void GracePeriod::count_interval() {
  for (auto& [id, session] : sessions_) session.timeout.count_interval(group_, id);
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

void GracePeriod::collect_unlisted_sessions(std::set<SessionId>& sessions) const {
  sessions.insert(unlisted_sessions_.begin(), unlisted_sessions_.end());
}

void GracePeriod::collect_blocking_sessions(const std::set<InodeId>& inodes,
                                            BlockingSessions& sessions) const {
  if (inodes.empty()) return;
  const auto is_needed = [&](InodeId inode) { return inodes.contains(inode); };
  for (const auto& [id, session] : sessions_) {
    if (unlisted_sessions_.contains(id) || std::ranges::any_of(session.inodes, is_needed)) {
      session.timeout.collect_if_blocking(group_.server, id, sessions);
    }
  }
}

}  // namespace seamfs::server
