#pragma once

#include <map>
#include <optional>

#include "shared/cluster/cluster_map.h"
#include "shared/protocol/network.h"

namespace seamfs {

// The connections that the manager has accepted, and their subscriptions to the map.
class ConnectionTable {
 public:
  explicit ConnectionTable(Network& network) : network_(network) {}

  void insert(ConnectionId connection, Role role) { connections_[connection].role = role; }
  void erase(ConnectionId connection) { connections_.erase(connection); }
  void close(ConnectionId connection);
  [[nodiscard]] bool is_open(ConnectionId connection) const {
    return connections_.contains(connection);
  }

  // Tells the connections that do not know it yet that this manager leads.
  void announce_leadership(uint64_t installation_id);
  void close_greeted_connections();
  // Returns 0 if the connection has not been greeted. A peer uses a connection only after its
  // greeting and one at a time, so the higher sequence is that of the peer's newer connection.
  [[nodiscard]] uint64_t get_greeting_sequence(ConnectionId connection) const;

  // Closes a connection that does not read its responses.
  void send(ConnectionId connection, wire::ManagerResponse response);
  // The connection's snapshot omits the targets, groups and stripe sets if they have this hash.
  void set_placement_hash(ConnectionId connection, uint64_t hash) {
    connections_.at(connection).placement_hash = hash;
  }
  // The peer has a certificate with this expiry time for its next connection. 0: unknown.
  void set_certificate_expiry(ConnectionId connection, int64_t expiry_time) {
    connections_.at(connection).certificate_expiry_time = expiry_time;
  }
  // Returns the newest certificates of this manager and of its peers.
  [[nodiscard]] std::vector<CertificateInfo> list_certificates() const;
  // Sends a snapshot of the committed `map` unless the connection is subscribed. A subscribed
  // server is told the revision, which it persists (M3).
  void subscribe(ConnectionId connection, const ClusterMap& map);
  void publish_update(const wire::MapUpdate& update);

 private:
  struct Connection {
    Role role = Role::kClient;
    uint64_t greeting_sequence = 0;
    bool is_subscribed = false;
    Revision sent_revision = 0;
    int64_t certificate_expiry_time = 0;
    uint64_t placement_hash = 0;
  };

  struct Snapshot {
    std::optional<Revision> revision;
    uint64_t placement_hash = 0;
    wire::ManagerResponse response;
    wire::ManagerResponse response_without_placement;
  };

  void send_update(ConnectionId connection, Revision revision, wire::ManagerResponse response);

  Network& network_;
  std::map<ConnectionId, Connection> connections_;
  uint64_t last_greeting_sequence_ = 0;
  Snapshot server_snapshot_;  // Of the current term.
  Snapshot client_snapshot_;
};

}  // namespace seamfs
