// The part of SessionTable that takes the leases of a session without ending it (L12 to L14).
#include <spdlog/spdlog.h>

#include "manager/service/session_table.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

// Bounds a session's entry in the map. A session that exceeds it expires.
constexpr int kMaxSuspensionEntryCount = 4096;
// A stored extent has 32 bits each for its writer and for a lease generation.
constexpr uint64_t kMaxLeaseGeneration = INT32_MAX;

int count_suspension_entries(const wire::Session& session) {
  int entry_count = 0;
  for (const wire::Suspension& suspension : session.suspensions()) {
    entry_count += 1 + suspension.truncated_files_size() + suspension.unlocked_inodes_size();
  }
  return entry_count;
}

// Returns false if a truncation to at most `size` was recorded before.
bool add_truncation(InodeId inode, uint64_t size, wire::Suspension& suspension) {
  auto& files = *suspension.mutable_truncated_files();
  const auto known = std::ranges::find(files, inode, &wire::Suspension::TruncatedFile::inode);
  if (known != files.end() && known->min_size() <= size) return false;
  wire::Suspension::TruncatedFile& file = known != files.end() ? *known : *files.Add();
  file.set_inode(inode);
  file.set_min_size(size);
  return true;
}

}  // namespace

bool SessionTable::can_suspend() const {
  return state_.head.last_session() < kMaxLeaseGeneration && SEAMFS_RULE("L12");
}

bool SessionTable::must_keep_locks(const Session& session) const {
  // The truncation may need the session's leases, which only a suspension ends before the locks.
  return can_suspend() && has_pending_truncation_(session.record.session().id()) &&
         SEAMFS_RULE("L12.truncation");
}

void SessionTable::start_suspension(Session& session) {
  wire::Session& entry = *session.record.mutable_session();
  if (entry.suspension_revision() != 0) return;
  entry.set_suspension_revision(state_.get_next_revision());
  session.fence = {};
  save_session(session, wire::Session::ACTIVE);
}

void SessionTable::complete_suspension(Session& session) {
  SEAMFS_COVER("manager.session_suspended");
  wire::Session& entry = *session.record.mutable_session();
  spdlog::warn("session {} is suspended and has lost its leases: node_name={} process_id={}",
               entry.id(), quote_bytes(session.record.node_name()), session.record.process_id());
  entry.set_is_suspended(true);
  entry.set_lease_generation(allocate_id());
  wire::Suspension& suspension = *entry.add_suspensions();
  suspension.set_lease_generation(entry.lease_generation());
  suspension.set_revision(state_.get_next_revision());
  save_suspensions(session);
}

void SessionTable::end_suspension(Session& session) {
  wire::Session& entry = *session.record.mutable_session();
  if (entry.suspension_revision() == 0 ||
      reachability_.is_unresponsive(entry.id(), state_.get_active_time())) {
    return;
  }
  SEAMFS_COVER(entry.is_suspended() ? "manager.session_resumed" : "manager.suspension_cancelled");
  entry.clear_suspension_revision();
  entry.clear_is_suspended();
  save_session(session, wire::Session::ACTIVE);
}

void SessionTable::save_suspensions(Session& session) {
  if (count_suspension_entries(session.record.session()) > kMaxSuspensionEntryCount) {
    start_expiry(session, "too many of its files were truncated or locked in its absence");
  } else {
    save_session(session, session.record.session().state());
  }
}

bool SessionTable::record_truncation(InodeId inode, uint64_t size, size_t operation_limit) {
  for (auto& [id, session] : sessions_) {
    auto& suspensions = *session.record.mutable_session()->mutable_suspensions();
    if (suspensions.empty() || !is_active(id) || !session.may_have_open(inode)) continue;
    if (state_.get_operation_count() >= operation_limit) return false;
    if (add_truncation(inode, size, *suspensions.rbegin())) save_suspensions(session);
  }
  return true;
}

void SessionTable::revoke_locks(SessionId id, InodeId inode) {
  if (!is_active(id) || state_.is_batch_full()) return;
  Session& session = sessions_.at(id);
  wire::Session& entry = *session.record.mutable_session();
  if (!entry.is_suspended() || must_keep_locks(session)) return;
  wire::Suspension& suspension = *entry.mutable_suspensions()->rbegin();
  if (std::ranges::count(suspension.unlocked_inodes(), inode) != 0) return;
  SEAMFS_COVER("manager.locks_revoked");
  suspension.add_unlocked_inodes(inode);
  save_suspensions(session);
}

bool SessionTable::has_revoked_locks(SessionId id) const {
  return std::ranges::any_of(
      sessions_.at(id).record.session().suspensions(),
      [](const wire::Suspension& suspension) { return !suspension.unlocked_inodes().empty(); });
}

void SessionTable::handle_data_path_report(Session& session, const wire::DataPathReport& report) {
  wire::Session& entry = *session.record.mutable_session();
  std::set<ServerId> unreachable_servers;
  for (const TargetId target : report.unreachable_targets()) {
    if (state_.map.targets.contains(target) && !servers_.has_recent_outage(target)) {
      unreachable_servers.insert(get_server_id(target));
    }
  }
  reachability_.add_client_report(entry.id(), report.is_isolated(), unreachable_servers,
                                  state_.get_active_time());
  // A client without open files does not learn of its suspension until it opens one.
  const bool has_no_files = session.are_open_files_known && session.open_files.empty();
  const bool has_reclaimed =
      !entry.suspensions().empty() && !entry.is_suspended() &&
      (has_no_files || report.reclaimed_generation() == entry.lease_generation());
  if (!has_reclaimed || state_.is_batch_full()) return;
  entry.clear_suspensions();
  save_session(session, wire::Session::ACTIVE);
}

void SessionTable::handle_overdue_session(Session& session, ServerId server) {
  const SessionId id = session.record.session().id();
  // A suspension hides the client's unsaved writes (P6).
  const size_t max_overdue_count = servers_.count_up_servers() / 2;
  reachability_.add_overdue_report(id, server, max_overdue_count, state_.get_active_time());
  if (!reachability_.is_unresponsive(id, state_.get_active_time())) return;
  SEAMFS_COVER("manager.session_unresponsive");
  if (can_suspend()) return start_suspension(session);
  start_expiry(session, "it does not answer several servers, and another client waits for it");
}

void SessionTable::update_unreachable_servers() {
  const TimePoint now = state_.get_active_time();
  reachability_.erase_old_reports(
      now, [this](ServerId id) { return !servers_.is_server_up(id) && SEAMFS_RULE("L14.outage"); });
  std::map<ServerId, std::string> client_names;
  // Half of the servers must remain to lead the groups, or at least one member of each.
  const size_t up_count = servers_.count_up_servers();
  const size_t max_count =
      std::max<size_t>(up_count / 2, up_count < kReplicaCount ? 0 : kReplicaCount - 1);
  for (const auto& [server, sessions] : reachability_.list_unreachable_servers(max_count, now)) {
    std::string& names = client_names[server] =
        fmt::format("client {}", quote_bytes(sessions_.at(*sessions.begin()).record.node_name()));
    if (sessions.size() > 1) names += fmt::format(" and {} more", sessions.size() - 1);
  }
  servers_.set_unreachable_servers(std::move(client_names));
}

}  // namespace seamfs
