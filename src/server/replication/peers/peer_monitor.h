#pragma once

#include <functional>
#include <map>

#include "server/replication/commit/member_delays.h"
#include "server/replication/peers/peer_dialer.h"
#include "shared/common/failure_timeouts.h"
#include "shared/common/runtime.h"

namespace seamfs::replication {

inline constexpr Duration kHeartbeatInterval = std::chrono::milliseconds(100);
inline constexpr Duration kBackupLeaseDuration = std::chrono::milliseconds(500);

// A lease that this target granted to a former primary and that may still be in use.
struct OutstandingLease {
  TimePoint expiry;
  MemberId holder;
  Revision revocation = 0;  // The holder gives the lease up when it applies this revision.
};

// Heartbeats between targets, with the failure reports and backup leases based on them (R2).
class PeerMonitor {
 public:
  struct Observer {
    std::function<void(wire::ManagerRequest)> send_to_manager;
    std::function<void(TargetId)> handle_suspicion;
    // A lease was obtained, or a former primary has given one up.
    std::function<void()> handle_lease_change;
    // As in Replicator::Dependencies.
    std::function<void(TargetId, wire::PeerHeartbeatReply&)> extend_heartbeat_reply;
    std::function<void(const wire::PeerHeartbeatReply&)> handle_heartbeat_reply;
  };

  PeerMonitor(Runtime& runtime, Network& network, MemberId self, FailureTimeouts timeouts,
              Observer observer);

  void set_peers(const PeerTable& peers);
  // This target no longer serves the groups that it lost up to `revision`.
  void set_applied_revision(Revision revision) { applied_revision_ = revision; }
  // While the disk is stalled, this target answers no heartbeat and reports itself.
  void advance_time(Duration elapsed, bool is_disk_stalled);
  void send_heartbeat(TargetId target);
  void handle_heartbeat(ConnectionId connection, const wire::PeerMessage& message);

  MemberDelays& get_delays() { return delays_; }
  [[nodiscard]] bool is_suspected(TargetId target) const;
  [[nodiscard]] bool holds_lease_from(MemberId backup, TimePoint now) const;
  // Renews no lease of `primary` until it has applied `revision`, at which it lost a group.
  OutstandingLease revoke_lease(MemberId primary, Revision revision);
  [[nodiscard]] bool has_ended(const OutstandingLease& lease) const;

 private:
  // From the replies to this target's heartbeats.
  struct Peer {
    uint64_t incarnation = 0;
    Duration silence{};
    Duration recent_delay{};  // Follows the longest delays of its replies.
    TimePoint reply_time;
    TimePoint lease_expiry = TimePoint::min();
    TimePoint next_report_time = TimePoint::min();
    bool has_replied = false;
    bool is_refusing = false;
    bool is_suspected = false;
  };

  // From the heartbeats of another target.
  struct Grant {
    TimePoint expiry = TimePoint::min();
    Revision required_revision = 0;
    uint64_t incarnation = 0;
    Revision applied_revision = 0;
  };

  void handle_reply(TargetId target, const wire::PeerMessage& message);
  [[nodiscard]] Duration compute_silence_timeout(TargetId target) const;
  void check_silence(TargetId target, Peer& peer);
  void report_failure(MemberId suspect, bool is_connection_refused);

  Runtime& runtime_;
  Network& network_;
  const MemberId self_;
  const FailureTimeouts timeouts_;
  const Observer observer_;
  PeerDialer dialer_;
  std::map<TargetId, Peer> peers_;
  std::map<TargetId, Grant> grants_;
  MemberDelays delays_;
  Revision applied_revision_ = 0;
  bool is_disk_stalled_ = false;
};

}  // namespace seamfs::replication
