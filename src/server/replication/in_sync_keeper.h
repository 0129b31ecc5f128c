#pragma once

#include "server/replication/follower_table.h"

namespace seamfs::replication {

// Asks the manager for the in-sync set that a primary needs, and for handovers.
class InSyncKeeper {
 public:
  InSyncKeeper(LeaderState& state, FollowerTable& followers)
      : state_(state), followers_(followers) {}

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

  LeaderState& state_;
  FollowerTable& followers_;
  MemberSet last_requested_;
  TimePoint next_request_time_ = TimePoint::min();
};

}  // namespace seamfs::replication
