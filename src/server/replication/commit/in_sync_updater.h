#pragma once

#include "server/replication/commit/backup_table.h"

namespace seamfs::replication {

// Asks the manager for the in-sync set that a primary needs, and for handovers.
class InSyncUpdater {
 public:
  InSyncUpdater(PrimaryState& state, BackupTable& backups) : state_(state), backups_(backups) {}

  // The group has a new epoch, which has cancelled all requests.
  void handle_new_epoch() { next_request_time_ = TimePoint::min(); }
  // Removes unreachable members and, if `may_add_members`, adds complete ones (R5).
  void request_in_sync_set(bool may_add_members);
  void request_handover(const MemberSet& members, MemberId successor) {
    send_request(members, successor);
  }

 private:
  [[nodiscard]] MemberSet choose_in_sync_set() const;
  void send_request(const MemberSet& members, std::optional<MemberId> successor);

  PrimaryState& state_;
  BackupTable& backups_;
  MemberSet last_requested_;
  TimePoint next_request_time_ = TimePoint::min();
};

}  // namespace seamfs::replication
