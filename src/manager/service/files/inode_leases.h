#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>
#include <span>
#include <tuple>
#include <vector>

#include "manager/service/control_state.h"
#include "shared/protocol/inode_lease.h"

namespace seamfs {

// The error code of a request that must wait for an inode lease. The request has changed nothing,
// and is executed again later.
inline constexpr int kLeaseConflict = ERESTART;

struct InodeChange {
  InodeId inode = 0;
  LeaseLevel compatible_level = wire::InodeLease::NONE;  // Higher leases must be revoked first.
  bool is_known_to_caller = true;  // The caller's client lowers its own lease without a revoke.
};

// The inode leases of one term (M11). It lists at least the leases that clients use.
class InodeLeases {
 public:
  explicit InodeLeases(ControlState& state);

  // Call when the state is loaded. `sessions` may use leases of earlier terms.
  void start(std::set<SessionId> sessions);
  // Returns the session's lease, raised to `requested_level` if possible. The reply may use no more
  // than `max_level`. A declared file is exempt from the limits of the table.
  wire::InodeLease grant_lease(const Request& request, InodeId inode, LeaseLevel requested_level,
                               LeaseLevel max_level, bool is_declared);
  void record_renewal(const Request& request);
  void release_leases(const Request& request);
  // The session's client has stopped.
  void close_session(SessionId id);

  // Fails with kLeaseConflict, and sends the revokes, while a client may use a conflicting lease.
  Status check_changes(SessionId session, std::span<const InodeChange> changes);
  [[nodiscard]] bool may_have_data_leases(InodeId inode, SessionId ignored_session) const;
  // True if a release may have ended a conflict since the last call.
  [[nodiscard]] bool take_progress() { return std::exchange(has_progress_, false); }

  // Call in the batch in which a session expires, and periodically. Notes in the head whether the
  // leases of an ended session may still be in use.
  void erase_expired_entries();

 private:
  struct Revoke {
    uint64_t id = 0;
    LeaseLevel level = wire::InodeLease::NONE;
    TimePoint deadline;  // From then on the client has received it, or uses no lease.
  };
  struct Lease {
    LeaseLevel level = wire::InodeLease::NONE;
    uint64_t grant_id = 0;
    uint64_t connection_sequence = 0;  // Of the last grant.
    std::optional<Revoke> revoke;
  };
  struct Holder {
    absl::flat_hash_map<InodeId, Lease> leases;
    ConnectionId connection = 0;
    TimePoint end_time;  // Of the validity that the client has been granted so far.
  };
  // Keeps new grants from delaying a change again.
  struct Restriction {
    LeaseLevel max_level = wire::InodeLease::DATA;
    TimePoint end_time;
  };
  using IndexKey = std::tuple<InodeId, int, SessionId>;  // With the level.

  [[nodiscard]] TimePoint get_new_end_time() const;
  [[nodiscard]] bool has_inherited_leases() const;
  [[nodiscard]] bool has_capacity(const Holder& holder) const;
  // Returns at most `max_count` of the sessions whose lease exceeds `level`.
  [[nodiscard]] std::vector<SessionId> list_holders(InodeId inode, LeaseLevel level,
                                                    size_t max_count = SIZE_MAX) const;
  // Returns whether a conflicting lease remains.
  bool revoke_leases(SessionId session, const InodeChange& change);
  void restrict_grants(const InodeChange& change);
  // Erases a lease that is lowered to NONE.
  void lower_lease(SessionId session, InodeId inode, LeaseLevel level);
  void erase_holder(SessionId session);

  ControlState& state_;
  const TimePoint inherited_end_time_;       // Of the leases of earlier terms.
  std::set<SessionId> unreported_sessions_;  // They may have those.
  bool has_unlisted_holders_ = false;        // So may sessions that have ended.
  std::map<SessionId, Holder> holders_;
  absl::btree_set<IndexKey> index_;
  absl::flat_hash_map<InodeId, Restriction> restrictions_;
  uint64_t last_id_ = 0;
  bool has_progress_ = false;
};

}  // namespace seamfs
