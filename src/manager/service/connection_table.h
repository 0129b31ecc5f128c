#pragma once

#include <map>
#include <optional>
#include <vector>

#include "shared/protocol/network.h"

namespace seamfs {

// The connections that the manager has accepted.
class ConnectionTable {
 public:
  struct Subscriber {
    ConnectionId connection = 0;
    Role role = Role::kClient;
    uint64_t placement_hash = 0;
  };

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

  [[nodiscard]] size_t get_queued_bytes(ConnectionId connection) const {
    return network_.get_queued_bytes(connection);
  }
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
  // Returns nothing if the connection is closed.
  [[nodiscard]] std::optional<Subscriber> find_subscriber(ConnectionId connection) const;

 private:
  struct Connection {
    Role role = Role::kClient;
    uint64_t greeting_sequence = 0;
    int64_t certificate_expiry_time = 0;
    uint64_t placement_hash = 0;
  };

  Network& network_;
  std::map<ConnectionId, Connection> connections_;
  uint64_t last_greeting_sequence_ = 0;
};

}  // namespace seamfs
