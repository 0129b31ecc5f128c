#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>

#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/protocol/peer.pb.h"

namespace seamfs::server {

// When this target last heard from each session, and until when it has renewed it (L6, L9).
class SessionContacts {
 public:
  SessionContacts(const Runtime& runtime, const ClusterMap& map) : runtime_(runtime), map_(map) {}

  void record_message(SessionId session, bool is_suspended = false);
  // Returns the duration to grant.
  Duration renew_session(SessionId session);
  // The session owes a reply. Until its next message, it counts as silent whenever the manager,
  // which otherwise decides that, is absent and no peer relays its contact (L9, L14).
  void suspect_session(SessionId session);
  // The session reaches this target but not `primary`, which relay_contacts() then tells.
  void request_relay(SessionId session, TargetId primary);
  void relay_contacts(TargetId primary, wire::PeerHeartbeatReply& reply);
  void record_relayed_contacts(const wire::PeerHeartbeatReply& reply);
  void erase_session(SessionId session);
  // Advances the clock of get_idle_time(), which thus skips stalls of this target.
  void count_interval(Duration interval, bool is_manager_responsive);

  // Returns a duration on this clock that covers a renewal on the session's clock.
  [[nodiscard]] Duration get_renewal_bound(SessionId session) const;
  [[nodiscard]] bool has_renewal(SessionId session) const;
  [[nodiscard]] Duration get_idle_time(SessionId session) const;
  // Returns the wall time of the session's first message, or of that which ended its last absence.
  // Earlier reads, here or at an earlier primary, may have missed its unsaved writes (L9).
  [[nodiscard]] int64_t get_contact_start_ns(SessionId session) const;
  // True if the manager has found the session silent, and it has sent nothing here since then,
  // or for its timeout.
  [[nodiscard]] bool is_marked_silent(SessionId session) const;
  [[nodiscard]] bool is_silent(SessionId session) const;

 private:
  struct Contact {
    TimePoint renewal_end = TimePoint::min();
    Duration message_time{};             // A value of counted_time_.
    std::optional<Duration> relay_time;  // Likewise, when a peer last relayed its contact.
    Revision message_revision = 0;
    int64_t start_time_ns = 0;
    bool is_suspected = false;
    bool is_suspended = false;  // The connection of its last message.
  };

  [[nodiscard]] Contact get_contact(SessionId session) const;
  [[nodiscard]] Duration get_timeout(SessionId session) const;

  const Runtime& runtime_;
  const ClusterMap& map_;
  absl::flat_hash_map<SessionId, Contact> contacts_;
  absl::flat_hash_map<TargetId, std::set<SessionId>> pending_relays_;  // By primary.
  Duration counted_time_{};
  Duration manager_absence_{};
};

}  // namespace seamfs::server
