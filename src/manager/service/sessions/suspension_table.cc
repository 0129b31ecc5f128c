#include "manager/service/sessions/suspension_table.h"

#include <spdlog/spdlog.h>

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

void SuspensionTable::start_suspension(SessionState& session) {
  wire::Session& entry = *session.record.mutable_session();
  if (entry.suspension_revision() != 0) return;
  entry.set_suspension_revision(state_.get_next_revision());
  session.fence = {};
  table_.save_session(session, wire::Session::ACTIVE);
}

void SuspensionTable::complete_suspension(SessionState& session) {
  SEAMFS_COVER("manager.session_suspended");
  wire::Session& entry = *session.record.mutable_session();
  spdlog::warn("session {} is suspended and has lost its leases: node_name={} process_id={}",
               entry.id(), quote_bytes(session.record.node_name()), session.record.process_id());
  entry.set_is_suspended(true);
  entry.set_lease_generation(table_.allocate_id());
  wire::Suspension& suspension = *entry.add_suspensions();
  suspension.set_lease_generation(entry.lease_generation());
  suspension.set_revision(state_.get_next_revision());
  save_suspensions(session);
}

void SuspensionTable::end_suspension(SessionState& session) {
  wire::Session& entry = *session.record.mutable_session();
  if (entry.suspension_revision() == 0) return;
  SEAMFS_COVER(entry.is_suspended() ? "manager.session_resumed" : "manager.suspension_cancelled");
  entry.clear_suspension_revision();
  entry.clear_is_suspended();
  table_.save_session(session, wire::Session::ACTIVE);
}

void SuspensionTable::record_reclaim(SessionState& session, const wire::DataPathReport& report) {
  wire::Session& entry = *session.record.mutable_session();
  // A client without open files does not learn of its suspension until it opens one.
  const bool has_no_files = open_files_.has_no_files(entry.id());
  const bool has_reclaimed =
      !entry.suspensions().empty() && !entry.is_suspended() &&
      (has_no_files || report.reclaimed_generation() == entry.lease_generation());
  if (!has_reclaimed || state_.is_batch_full()) return;
  entry.clear_suspensions();
  table_.save_session(session, wire::Session::ACTIVE);
}

bool SuspensionTable::record_truncation(InodeId inode, uint64_t size, size_t operation_limit) {
  for (auto& [id, session] : table_.get_sessions()) {
    auto& suspensions = *session.record.mutable_session()->mutable_suspensions();
    if (suspensions.empty() || !table_.is_active(id) || !open_files_.may_have_open(id, inode))
      continue;
    if (state_.get_operation_count() >= operation_limit) return false;
    if (add_truncation(inode, size, *suspensions.rbegin())) save_suspensions(session);
  }
  return true;
}

void SuspensionTable::revoke_locks(SessionId id, InodeId inode) {
  if (!table_.is_active(id) || state_.is_batch_full()) return;
  SessionState& session = table_.get_sessions().at(id);
  wire::Session& entry = *session.record.mutable_session();
  if (!entry.is_suspended() || must_keep_locks(session)) return;
  wire::Suspension& suspension = *entry.mutable_suspensions()->rbegin();
  if (std::ranges::count(suspension.unlocked_inodes(), inode) != 0) return;
  SEAMFS_COVER("manager.locks_revoked");
  suspension.add_unlocked_inodes(inode);
  save_suspensions(session);
}

bool SuspensionTable::can_suspend() const {
  return state_.head.last_session() < kMaxLeaseGeneration && SEAMFS_RULE("L12");
}

bool SuspensionTable::must_keep_locks(const SessionState& session) const {
  // The truncation may need the session's leases, which only a suspension ends before the locks.
  return can_suspend() && has_pending_truncation_(session.get_id()) &&
         SEAMFS_RULE("L12.truncation");
}

bool SuspensionTable::has_revoked_locks(SessionId id) const {
  return std::ranges::any_of(
      table_.get_sessions().at(id).record.session().suspensions(),
      [](const wire::Suspension& suspension) { return !suspension.unlocked_inodes().empty(); });
}

void SuspensionTable::save_suspensions(SessionState& session) {
  if (count_suspension_entries(session.record.session()) > kMaxSuspensionEntryCount) {
    table_.start_expiry(session, "too many of its files were truncated or locked in its absence");
  } else {
    table_.save_session(session, session.record.session().state());
  }
}

}  // namespace seamfs
