#pragma once

#include <map>
#include <set>

#include "server/service/session_contacts.h"
#include "shared/protocol/network.h"

namespace seamfs::server {

// Relays the contacts of sessions to primaries that share no group with this target, and therefore
// send it no heartbeat whose reply could carry them (L9).
class ContactRelay : private ConnectionHandler {
 public:
  ContactRelay(Runtime& runtime, Network& network, const ClusterMap& map, SessionContacts& contacts,
               TargetId target)
      : runtime_(runtime), network_(network), map_(map), contacts_(contacts), target_(target) {}

  // Notes the primaries for which `batch` requests a relay.
  void record_requests(const wire::ClientBatch& batch);
  // To be called once per heartbeat interval.
  void send_relays();

 private:
  struct Link {
    ConnectionId connection = 0;
    TimePoint expiry_time;
  };

  void handle_message(ReceivedMessage /*message*/) override {}
  void handle_close(ConnectionId connection, const Error& reason) override;
  [[nodiscard]] bool shares_group(TargetId primary) const;
  void send_relay(TargetId primary);

  Runtime& runtime_;
  Network& network_;
  const ClusterMap& map_;
  SessionContacts& contacts_;
  const TargetId target_;
  std::set<TargetId> requested_primaries_;
  std::map<TargetId, Link> links_;
};

}  // namespace seamfs::server
