#pragma once

#include "server/replication/commit/in_sync_updater.h"

namespace seamfs::replication {

// Takes a new primary to the point at which it may order mutations (R3, R4, R6).
class GroupRecovery {
 public:
  // `handle_lease_expiry` runs when the last of `old_leases` should have ended.
  GroupRecovery(PrimaryState& state, BackupTable& backups, InSyncUpdater& in_sync_updater,
                std::vector<OutstandingLease> old_leases,
                std::function<void()> handle_lease_expiry);

  // Takes over an entry that the old primary sent only to other members, which is cheaper than
  // undoing it there.
  Status roll_forward(const wire::LogEntry& header, MessagePayload payload);
  // Appends the marker if the local copy is known to have every committed mutation. Otherwise
  // waits for more members, or hands the group over.
  void recover_group(Task on_marker_durable);
  // Also waits for the leases that a backup has granted, if this target need not have granted any.
  void add_old_leases(const wire::AttachReply& reply);
  void check_old_leases();

  // True while an earlier primary may still serve.
  [[nodiscard]] bool has_old_leases() const { return !old_leases_.empty(); }
  // True if `version` continues the log that this primary recovered, and nothing is committed in
  // its lease epoch yet. No client has then seen that the mutation is absent, so a corrupt chunk
  // may be replaced by one that includes it, as if it had been rolled forward.
  [[nodiscard]] bool can_adopt_version(Version version) const;

 private:
  // A process that is known to have every committed mutation.
  struct Authority {
    MemberId member;
    bool relies_on_restarted_members = false;
  };

  [[nodiscard]] bool are_members_sealed() const;
  [[nodiscard]] std::optional<Authority> choose_authority() const;

  PrimaryState& state_;
  BackupTable& backups_;
  InSyncUpdater& in_sync_updater_;
  std::vector<OutstandingLease> old_leases_;
  const std::function<void()> handle_lease_expiry_;
  Timer old_lease_timer_;
  std::optional<Version> recovered_version_;  // Of an exact copy, before the marker.
};

}  // namespace seamfs::replication
