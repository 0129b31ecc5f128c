#include "manager/service/connection_table.h"

namespace seamfs {
namespace {

constexpr size_t kMaxQueuedBytes = 2 * kMaxHeaderBytes;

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

std::optional<ConnectionTable::Subscriber> ConnectionTable::find_subscriber(
    ConnectionId connection) const {
  const auto entry = connections_.find(connection);
  if (entry == connections_.end()) return std::nullopt;
  return Subscriber{connection, entry->second.role, entry->second.placement_hash};
}

}  // namespace seamfs
