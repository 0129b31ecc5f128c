#include "manager/service/sessions/suspension_table.h"

#include <spdlog/spdlog.h>

#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

// Beyond this, a session's entry in the map grows only by the files that it has declared.
constexpr int kMaxSuspensionEntryCount = 4096;
// One transaction can add all of them to a session. Further truncations wait.
constexpr size_t kMaxMissedTruncationCount = 200'000;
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
  if (entry.is_suspended() && missed_truncations_.has_truncations_since(entry.lease_generation())) {
    if (!open_files_.has_declared_all_files(entry.id()) && SEAMFS_RULE("L13.declare")) return;
    missed_truncations_.copy_truncations(open_files_.get_declared_files(entry.id()),
                                         *entry.mutable_suspensions()->rbegin());
  }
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
  uint64_t lease_generation = 0;  // The newest of the suspended sessions that may have the file.
  for (auto& [id, session] : table_.get_sessions()) {
    wire::Session& entry = *session.record.mutable_session();
    auto& suspensions = *entry.mutable_suspensions();
    if (suspensions.empty() || !table_.is_active(id) || !open_files_.may_have_open(id, inode))
      continue;
    if (state_.get_operation_count() >= operation_limit) return false;
    if (entry.is_suspended()) {
      lease_generation = std::max(lease_generation, entry.lease_generation());
      continue;
    }
    if (is_entry_full(session, inode)) return false;
    if (add_truncation(inode, size, *suspensions.rbegin())) save_suspensions(session);
  }
  if (lease_generation == 0) return true;
  if (missed_truncations_.get_record_count() >= kMaxMissedTruncationCount) return false;
  missed_truncations_.add_truncation(lease_generation, inode, size);
  return true;
}

void SuspensionTable::revoke_locks(SessionId id, InodeId inode) {
  if (!table_.is_active(id) || state_.is_batch_full()) return;
  SessionState& session = table_.get_sessions().at(id);
  wire::Session& entry = *session.record.mutable_session();
  if (!entry.is_suspended() || must_keep_locks(session) || is_entry_full(session, inode)) return;
  wire::Suspension& suspension = *entry.mutable_suspensions()->rbegin();
  if (std::ranges::count(suspension.unlocked_inodes(), inode) != 0) return;
  SEAMFS_COVER("manager.locks_revoked");
  suspension.add_unlocked_inodes(inode);
  save_suspensions(session);
}

void SuspensionTable::collect_garbage() {
  if (missed_truncations_.get_record_count() == 0) return;
  uint64_t oldest_generation = UINT64_MAX;
  for (const auto& [id, session] : table_.get_sessions()) {
    if (const wire::Session& entry = session.record.session();
        entry.is_suspended() && table_.is_active(id)) {
      oldest_generation = std::min(oldest_generation, entry.lease_generation());
    }
  }
  missed_truncations_.erase_truncations_before(oldest_generation);
}

void SuspensionTable::fill_status(wire::ClusterStatus& status) const {
  const bool is_table_full = missed_truncations_.get_record_count() >= kMaxMissedTruncationCount;
  for (const auto& [id, session] : table_.get_sessions()) {
    const wire::Session& entry = session.record.session();
    if (!table_.is_active(id) || (count_suspension_entries(entry) < kMaxSuspensionEntryCount &&
                                  !(is_table_full && entry.is_suspended()))) {
      continue;
    }
    status.add_problems(fmt::format(
        "Too many files were truncated or locked in the absence of client {}, so further truncates "
        "and locks can wait until it returns or its session expires. `seamfs evict ADMIN_FILE {}` "
        "ends the wait, and gives up its unsaved writes.",
        quote_bytes(session.record.node_name()), id));
  }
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

bool SuspensionTable::is_entry_full(const SessionState& session, InodeId inode) const {
  return count_suspension_entries(session.record.session()) >= kMaxSuspensionEntryCount &&
         !open_files_.get_declared_files(session.get_id()).contains(inode);
}

void SuspensionTable::save_suspensions(SessionState& session) {
  table_.save_session(session, session.record.session().state());
}

}  // namespace seamfs
