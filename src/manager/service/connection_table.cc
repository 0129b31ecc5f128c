#include "manager/service/connection_table.h"

namespace seamfs {
namespace {

constexpr size_t kMaxQueuedBytes = 2 * kMaxHeaderBytes;
constexpr size_t kMinEncodedUpdateBytes = 4 * kKiB;

// Copying a large message for each of 1,000 subscribers would take longer than a term lasts
// without a commit. Its bytes are cheap to copy.
wire::ManagerResponse make_update_response(wire::MapUpdate update) {
  wire::ManagerResponse response;
  if (update.ByteSizeLong() >= kMinEncodedUpdateBytes) {
    response.set_encoded_map_update(update.SerializeAsString());
  } else {
    *response.mutable_map_update() = std::move(update);
  }
  return response;
}

wire::MapUpdate omit_placement(wire::MapUpdate snapshot) {
  snapshot.clear_targets();
  snapshot.clear_groups();
  snapshot.clear_stripe_sets();
  snapshot.set_keeps_placement(true);
  return snapshot;
}

}  // namespace

void ConnectionTable::close(ConnectionId connection) {
  if (connections_.erase(connection) != 0) network_.close(connection);
}

std::vector<CertificateInfo> ConnectionTable::list_certificates() const {
  std::vector<CertificateInfo> certificates{network_.get_own_certificate()};
  for (const auto& [id, connection] : connections_) {
    const PeerIdentity* peer = network_.find_peer(id);
    if (peer == nullptr) continue;
    CertificateInfo& certificate = certificates.emplace_back(peer->certificate);
    if (connection.certificate_expiry_time != 0) {
      certificate.expiry_time = connection.certificate_expiry_time;
    }
  }
  return certificates;
}

void ConnectionTable::announce_leadership(uint64_t installation_id) {
  for (auto& [id, connection] : connections_) {
    if (connection.greeting_sequence != 0) continue;
    connection.greeting_sequence = ++last_greeting_sequence_;
    wire::Envelope greeting;
    greeting.mutable_manager_response()->set_is_leader(true);
    greeting.mutable_manager_response()->set_request_id(installation_id);
    network_.send(id, std::move(greeting));
  }
}

void ConnectionTable::close_greeted_connections() {
  server_snapshot_ = {};
  client_snapshot_ = {};
  std::erase_if(connections_, [this](const auto& entry) {
    if (entry.second.greeting_sequence == 0) return false;
    network_.close(entry.first);
    return true;
  });
}

uint64_t ConnectionTable::get_greeting_sequence(ConnectionId connection) const {
  const auto entry = connections_.find(connection);
  return entry == connections_.end() ? 0 : entry->second.greeting_sequence;
}

void ConnectionTable::send(ConnectionId connection, wire::ManagerResponse response) {
  if (!is_open(connection)) return;
  if (network_.get_queued_bytes(connection) > kMaxQueuedBytes) return close(connection);
  wire::Envelope envelope;
  *envelope.mutable_manager_response() = std::move(response);
  network_.send(connection, std::move(envelope));
}

void ConnectionTable::subscribe(ConnectionId connection, const ClusterMap& map) {
  const auto entry = connections_.find(connection);
  if (entry == connections_.end()) return;
  const bool is_server = entry->second.role == Role::kServer;
  if (!std::exchange(entry->second.is_subscribed, true)) {
    Snapshot& snapshot = is_server ? server_snapshot_ : client_snapshot_;
    if (snapshot.revision != map.revision) {
      const wire::MapUpdate update = is_server ? map.make_snapshot() : map.make_client_snapshot();
      snapshot = {map.revision, map.hash_placement(), make_update_response(update),
                  make_update_response(omit_placement(update))};
    }
    const bool has_placement = entry->second.placement_hash == snapshot.placement_hash;
    send_update(connection, map.revision,
                has_placement ? snapshot.response_without_placement : snapshot.response);
  } else if (is_server && entry->second.sent_revision < map.revision) {
    wire::MapUpdate update;
    update.set_revision(map.revision);
    send_update(connection, map.revision, make_update_response(std::move(update)));
  }
}

void ConnectionTable::publish_update(const wire::MapUpdate& update) {
  wire::MapUpdate client_update;
  client_update.set_revision(update.revision());
  *client_update.mutable_targets() = update.targets();
  *client_update.mutable_groups() = update.groups();
  *client_update.mutable_stripe_sets() = update.stripe_sets();
  const bool concerns_clients =
      !update.targets().empty() || !update.stripe_sets().empty() || !update.groups().empty();
  const wire::ManagerResponse server_response = make_update_response(update);
  const wire::ManagerResponse client_response = make_update_response(std::move(client_update));

  for (auto next = connections_.begin(); next != connections_.end();) {
    const auto& [id, connection] = *next++;  // send_update() may erase it.
    if (!connection.is_subscribed) continue;
    if (connection.role == Role::kServer) {
      send_update(id, update.revision(), server_response);
    } else if (concerns_clients) {
      send_update(id, update.revision(), client_response);
    }
  }
}

void ConnectionTable::send_update(ConnectionId connection, Revision revision,
                                  wire::ManagerResponse response) {
  connections_.at(connection).sent_revision = revision;
  send(connection, std::move(response));
}

}  // namespace seamfs
