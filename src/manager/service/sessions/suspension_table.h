#pragma once

#include <functional>

#include "manager/service/sessions/missed_truncation_table.h"
#include "manager/service/sessions/open_file_table.h"

namespace seamfs {

// Takes the leases of a session without ending it, and records what happens to its files until it
// has reclaimed its writes (L12, L13).
class SuspensionTable {
 public:
  SuspensionTable(ControlState& state, SessionTable& table, const OpenFileTable& open_files,
                  std::function<bool(SessionId)> has_pending_truncation)
      : state_(state),
        table_(table),
        open_files_(open_files),
        has_pending_truncation_(std::move(has_pending_truncation)) {}

  void load_truncation(const metadata::MissedTruncationRecord& record) {
    missed_truncations_.load_truncation(record);
  }
  void start_suspension(SessionState& session);
  // Requires that every group has fenced the session.
  void complete_suspension(SessionState& session);
  // Resumes the session, or cancels its suspension. Ignores a session without one, and one that has
  // missed truncations and not yet declared its files.
  void end_suspension(SessionState& session);
  // Erases the records of the session's suspensions if its client has reclaimed its writes.
  void record_reclaim(SessionState& session, const wire::DataPathReport& report);
  // Notes a truncation for the sessions that have writes to reclaim. Returns false if the batch has
  // reached `operation_limit` first, or a table is full. The caller then repeats the call.
  [[nodiscard]] bool record_truncation(InodeId inode, uint64_t size, size_t operation_limit);
  void revoke_locks(SessionId id, InodeId inode);
  // Erases the missed truncations that no session needs. Called periodically.
  void collect_garbage();

  // Names the sessions for which truncations or locks wait because a table is full.
  void fill_status(wire::ClusterStatus& status) const;
  [[nodiscard]] bool can_suspend() const;
  [[nodiscard]] bool has_pending_truncation(SessionId id) const {
    return has_pending_truncation_(id);
  }
  // True while a truncation of the session could erase the writes of a lock's next holder.
  [[nodiscard]] bool must_keep_locks(const SessionState& session) const;
  // True from the revocation of a suspended session's locks until its client has reclaimed.
  [[nodiscard]] bool has_revoked_locks(SessionId id) const;

 private:
  // True if the session's entry in the map takes no record of the file, which it may not have open.
  [[nodiscard]] bool is_entry_full(const SessionState& session, InodeId inode) const;
  void save_suspensions(SessionState& session);

  ControlState& state_;
  SessionTable& table_;
  const OpenFileTable& open_files_;
  const std::function<bool(SessionId)> has_pending_truncation_;
  MissedTruncationTable missed_truncations_{state_};
};

}  // namespace seamfs
