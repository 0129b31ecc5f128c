#pragma once

#include "server/replication/commit/backup_table.h"

namespace seamfs::replication {

// Asks the manager for the in-sync set that a primary needs, and for handovers.
class InSyncUpdater {
 public:
  InSyncUpdater(PrimaryState& state, BackupTable& backups) : state_(state), backups_(backups) {}

  // The group has a new epoch, which has cancelled all requests.
  void handle_new_epoch() { next_request_time_ = TimePoint::min(); }
  // Removes unreachable members and adds complete ones (R5). While `has_old_leases`, it requests
  // no set whose next primary could overlook them.
  void request_in_sync_set(bool has_old_leases);
  // True if the last request_in_sync_set() has sent nothing because a member still lags.
  [[nodiscard]] bool awaits_lagging_member() const { return awaits_lagging_member_; }
  void request_handover(const MemberSet& members, MemberId successor) {
    send_request(members, successor);
  }

 private:
  [[nodiscard]] MemberSet choose_in_sync_set() const;
  [[nodiscard]] bool has_earlier_commits(const MemberSet& members, size_t max_lagging_count) const;
  void send_request(const MemberSet& members, std::optional<MemberId> successor);

  PrimaryState& state_;
  BackupTable& backups_;
  MemberSet last_requested_;
  TimePoint next_request_time_ = TimePoint::min();
  bool awaits_lagging_member_ = false;
};

}  // namespace seamfs::replication
