#include "server/service/client_table.h"

#include <spdlog/spdlog.h>

#include "shared/common/test_hooks.h"
#include "shared/protocol/packed_references.h"
#include "shared/protocol/receive_progress.h"

namespace seamfs::server {
namespace {

using State = ClientConnection::State;

constexpr uint64_t kMaxRequestsPerConnection = 65'536;
constexpr uint64_t kRequestOverheadBytes = 256;
// One connection may use this fraction of max_pending_bytes.
constexpr uint64_t kConnectionShareDivisor = 4;
constexpr uint64_t kMaxUnsentBytes = 64 * kMiB;
constexpr uint64_t kMinReadBudget = 2 * kMiB;
constexpr uint64_t kMaxReadBudget = 32 * kMiB;
constexpr Duration kInactiveTimeout = std::chrono::seconds(30);
// Covers the interval of a client's progress reports, and TCP's retransmissions on a full link.
constexpr Duration kTransferProgressLifetime = std::chrono::seconds(3);

bool is_usable(const ClientConnection& connection) {
  return connection.get_state() == State::kActive || connection.get_state() == State::kAwaitingMap;
}

uint64_t count_payload_bytes(const wire::DataRequest& message) {
  uint64_t byte_count = 0;
  for (const auto& extent : message.flush().extents()) byte_count += get_payload_bytes(extent);
  return byte_count;
}

// A client sends an empty batch while a frame from this target arrives slowly.
bool is_progress_report(const wire::ClientBatch& batch) {
  return batch.requests().empty() && batch.ByteSizeLong() == 0;
}

Status validate_batch(const ReceivedMessage& message, const ClientConnection& connection) {
  if (!message.header.has_client_batch()) {
    return make_error(EACCES, "a client may not send message kind {}",
                      static_cast<int>(message.header.body_case()));
  }
  const wire::ClientBatch& batch = message.header.client_batch();
  if (batch.has_hello() != (connection.get_state() == State::kAwaitingHello)) {
    return make_error(EPROTO, "the first batch, and no other, must have a hello");
  }
  uint64_t byte_count = 0;
  for (const auto& request : batch.requests()) byte_count += count_payload_bytes(request);
  if (byte_count != message.payload.size()) {
    return make_error(EPROTO, "the extents describe {} bytes, the payload has {}", byte_count,
                      message.payload.size());
  }
  return {};
}

}  // namespace

ClientTable::ClientTable(Runtime& runtime, Network& network, const ClusterMap& map,
                         const ServerOptions& options, Observer& observer)
    : runtime_(runtime),
      network_(network),
      map_(map),
      options_(options),
      observer_(observer),
      contacts_(runtime, map),
      resume_timer_(runtime) {}

void ClientTable::handle_accept(ConnectionId id) {
  clients_[id].connection = std::make_shared<ClientConnection>(runtime_, network_, id);
}

void ClientTable::handle_message(ReceivedMessage message) {
  const auto client = clients_.find(message.connection);
  if (client == clients_.end()) return;
  const auto connection = client->second.connection;
  if (connection->get_state() == State::kRefused) return;
  if (const Status status = validate_batch(message, *connection); !status) {
    reject(message.connection, status.error());
    return;
  }
  if (!message.payload.empty()) client->second.is_congested = true;
  if (is_progress_report(message.header.client_batch())) record_transfer_progress(client->second);
  connection->set_read_budget(
      std::clamp(options_.max_pending_bytes / clients_.size(), kMinReadBudget, kMaxReadBudget));

  wire::ClientBatch& batch = *message.header.mutable_client_batch();
  if (batch.has_hello()) {
    if (const PeerIdentity* peer = network_.find_peer(message.connection)) {
      client->second.certificate_name = peer->certificate.name;
    }
    connection->set_hello(batch.hello());
    activate_if_ready(*connection);
  }
  const bool is_suspended = connection->get_state() == State::kSuspended;
  // The manager may already have cancelled the suspension, so reads must not skip the client (P6).
  if (connection->is_active() || is_suspended) {
    contacts_.record_message(connection->get_session(), is_suspended);
    if (batch.has_keepalive()) handle_keepalive(*connection, batch.keepalive());
    for (const TargetId primary : batch.unreachable_primaries()) {
      contacts_.request_relay(connection->get_session(), primary);
    }
  }
  if (batch.is_probe() && !batch.has_keepalive() && (is_usable(*connection) || is_suspended))
    connection->answer_probe();
  PayloadReader payload(std::move(message.payload), std::move(message.verified_slices));
  const SharedCounter flush_count = std::make_shared<uint64_t>();
  for (wire::DataRequest& request : *batch.mutable_requests()) {
    if (!is_usable(*connection)) return;
    Charge sibling_charge = request.has_flush() ? Charge(flush_count, 1) : Charge();
    admit_request({.connection = connection,
                   .message = std::move(request),
                   .sibling_charge = std::move(sibling_charge)},
                  payload);
  }
  pause_if_needed(message.connection);
}

void ClientTable::handle_keepalive(const ClientConnection& connection,
                                   const wire::Keepalive& keepalive) {
  keepalive_sessions_.insert(connection.get_session());
  const bool has_new_primary = std::ranges::any_of(map_.groups, [&](const auto& entry) {
    return entry.second.lease_epoch() > keepalive.map_revision();
  });
  wire::Envelope envelope;
  envelope.mutable_server_batch()->set_is_keepalive_relayed(is_manager_responsive_);
  if (has_new_primary) {
    SEAMFS_COVER("server.map_forwarded");
    *envelope.mutable_server_batch()->mutable_map() = map_.make_client_snapshot();
  }
  network_.send(connection.get_id(), std::move(envelope));
}

bool ClientTable::release_unused_connection(ConnectionId id) {
  const auto client = clients_.find(id);
  if (client == clients_.end() || client->second.connection->get_session() != 0) return false;
  clients_.erase(client);
  return true;
}

void ClientTable::close(ConnectionId id) {
  const auto client = clients_.extract(id);
  if (client.empty()) return;
  client.mapped().connection->close();
  suspended_connections_.erase(id);
  notify_disconnect(id);
}

void ClientTable::reject(ConnectionId id, const Error& reason) {
  SEAMFS_COVER("server.protocol_violation");
  spdlog::warn("closing client connection {}: {}", id, reason.message);
  close(id);
}

void ClientTable::refuse_expired_sessions(const MapChange& change) {
  for (const auto* sessions : {&change.expiring_sessions, &change.ended_sessions}) {
    for (const SessionId session : *sessions) {
      ClientConnection* connection = find_connection(session);
      if (connection != nullptr && SEAMFS_RULE("L4")) refuse(*connection);
    }
  }
  for (const auto* sessions : {&change.suspending_sessions, &change.suspended_sessions}) {
    for (const SessionId session : *sessions) {
      if (ClientConnection* connection = find_connection(session)) suspend(*connection);
    }
  }
  for (const SessionId session : change.ended_sessions) {
    sessions_.erase(session);
    contacts_.erase_session(session);
  }
}

void ClientTable::resume_after_map_change() {
  for (const ConnectionId id : std::exchange(connections_awaiting_map_, {})) {
    const auto client = clients_.find(id);
    if (client != clients_.end()) activate_if_ready(*std::shared_ptr(client->second.connection));
  }
  for (const ConnectionId id : std::exchange(suspended_connections_, {})) {
    if (!announce_resumption(*clients_.at(id).connection)) suspended_connections_.insert(id);
  }
  for (Request& request : std::exchange(requests_awaiting_map_, {})) {
    if (!is_usable(*request.connection)) continue;
    --clients_.at(request.connection->get_id()).awaiting_map_count;
    dispatch(std::move(request));
  }
}

void ClientTable::record_transfer_progress(Client& client) {
  client.transfer_expiry_time = runtime_.get_time() + kTransferProgressLifetime;
}

void ClientTable::acknowledge_partial_frame(Client& client) {
  ClientConnection& connection = *client.connection;
  if (connection.get_state() == State::kRefused) return;
  record_transfer_progress(client);
  if (connection.is_active()) contacts_.record_message(connection.get_session());
  // A connection for fragment requests has this state until its first frame is complete.
  if (connection.get_state() == State::kAwaitingHello) client.inactive_time = {};
  connection.answer_probe();  // The client's probe is queued behind the frame.
}

void ClientTable::check_timeouts() {
  contacts_.count_interval(options_.heartbeat_interval, is_manager_responsive_);
  std::vector<ConnectionId> timed_out;
  for (auto& [id, client] : clients_) {
    if (take_receive_progress(network_, id)) acknowledge_partial_frame(client);
    const uint64_t unsent_bytes = client.connection->get_unsent_bytes();
    const bool is_draining = unsent_bytes < client.previous_unsent_bytes;
    client.previous_unsent_bytes = unsent_bytes;
    client.was_congested =
        client.is_congested || is_draining || runtime_.get_time() < client.transfer_expiry_time;
    client.is_congested = false;

    client.inactive_time += options_.heartbeat_interval;
    if (client.connection->is_active() && client.awaiting_map_count == 0) client.inactive_time = {};
    if (client.inactive_time > kInactiveTimeout) timed_out.push_back(id);
  }
  for (const ConnectionId id : timed_out) close(id);
  std::erase_if(connections_awaiting_map_, [&](ConnectionId id) { return !clients_.contains(id); });
  std::erase_if(requests_awaiting_map_,
                [](const Request& request) { return !is_usable(*request.connection); });
}

ClientConnection* ClientTable::find_connection(SessionId session) const {
  const Client* client = find_client(session);
  return client == nullptr ? nullptr : client->connection.get();
}

bool ClientTable::was_congested(SessionId session) const {
  const Client* client = find_client(session);
  return client != nullptr && client->was_congested;
}

const ClientTable::Client* ClientTable::find_client(SessionId session) const {
  const auto state = sessions_.find(session);
  if (state == sessions_.end()) return nullptr;
  const auto client = clients_.find(state->second.connection);
  if (client == clients_.end() || !client->second.connection->is_active()) return nullptr;
  return &client->second;
}

void ClientTable::activate_if_ready(ClientConnection& connection) {
  // With a writer's session it could release that writer's leases.
  if (const PeerIdentity* peer = network_.find_peer(connection.get_id());
      peer != nullptr && peer->certificate.is_read_only &&
      map_.is_writable_session(connection.get_session())) {
    return refuse(connection);
  }
  const wire::ClientHello& hello = connection.get_hello();
  if (map_.revision == 0 || map_.revision < hello.session_revision()) {
    connections_awaiting_map_.push_back(connection.get_id());
    return;
  }
  if (!map_.may_use_session(clients_.at(connection.get_id()).certificate_name, hello.session())) {
    return refuse(connection);
  }
  const auto session = map_.sessions.find(hello.session());
  const bool is_live =
      session != map_.sessions.end() && session->second.state() == wire::Session::ACTIVE;
  if (!is_live && SEAMFS_RULE("L4")) {
    refuse(connection);
    return;
  }
  if (is_live && (session->second.suspension_revision() != 0 ||
                  (session->second.lease_generation() != hello.lease_generation() &&
                   SEAMFS_RULE("L12.generation")))) {
    suspend(connection);
    if (announce_resumption(connection)) suspended_connections_.erase(connection.get_id());
    return;
  }
  SessionState& state = sessions_[hello.session()];
  if (state.connection != 0 && SEAMFS_RULE("L8")) {
    if (hello.generation() <= state.generation) {
      SEAMFS_COVER("server.stale_generation");
      close(connection.get_id());
      return;
    }
    if (clients_.contains(state.connection)) SEAMFS_COVER("server.connection_fenced");
    close(state.connection);
  }
  state = {hello.generation(), connection.get_id()};
  connection.activate();
  contacts_.record_message(hello.session());
}

void ClientTable::refuse(ClientConnection& connection) {
  SEAMFS_COVER("server.session_refused");
  connection.refuse();
  notify_disconnect(connection.get_id());
}

void ClientTable::suspend(ClientConnection& connection) {
  SEAMFS_COVER("server.connection_suspended");
  connection.suspend();
  suspended_connections_.insert(connection.get_id());
  notify_disconnect(connection.get_id());
}

bool ClientTable::announce_resumption(const ClientConnection& connection) {
  const uint64_t client_generation = connection.get_hello().lease_generation();
  const auto entry = map_.sessions.find(connection.get_session());
  if (entry != map_.sessions.end() && entry->second.state() == wire::Session::ACTIVE) {
    const wire::Session& session = entry->second;
    if (session.suspension_revision() != 0 || session.lease_generation() < client_generation) {
      return false;
    }
    if (session.lease_generation() > client_generation) {
      wire::Envelope envelope;
      *envelope.mutable_server_batch()->mutable_resumed_session() = session;
      network_.send(connection.get_id(), std::move(envelope));
      return true;
    }
  }
  close(connection.get_id());  // The next connection is activated or refused.
  return true;
}

void ClientTable::notify_disconnect(ConnectionId id) {
  runtime_.defer([this, id] { observer_.handle_disconnect(id); });
}

void ClientTable::admit_request(Request request, PayloadReader& payload) {
  ClientConnection& connection = *request.connection;
  const wire::DataRequest& message = request.message;
  auto extents = payload.read_extents(message.flush().extents());
  Status status = extents ? unpack_references(message.flush().packed_references(), *extents)
                          : std::unexpected(extents.error());
  if (status) status = validate_request(message);
  // Flushes are exempt: refusing one loses data, and backpressure bounds them.
  if (status && has_response(message) && !message.has_flush() &&
      connection.get_request_count() >= kMaxRequestsPerConnection) {
    status = make_error(ENOBUFS, "the connection has {} unanswered requests",
                        connection.get_request_count());
  }
  if (!status) {
    if (connection.is_active() && has_response(message) && message.request_id() != 0) {
      request.fail(status.error());
    } else {
      reject(connection.get_id(), status.error());
    }
    return;
  }

  const uint64_t byte_count = count_payload_bytes(message) + message.ByteSizeLong() +
                              kRequestOverheadBytes + sizeof(Extent) * extents->size();
  request.extents = std::move(*extents);
  request.count_charge = connection.charge_request();
  request.connection_bytes_charge = connection.charge_pending_bytes(byte_count);
  request.server_bytes_charge = Charge(pending_bytes_, byte_count);
  dispatch(std::move(request));
}

void ClientTable::dispatch(Request request) {
  if (request.connection->is_active() && request.get_required_revision() <= map_.revision) {
    if (authorize_request(request)) observer_.handle_request(std::move(request));
    return;
  }
  SEAMFS_COVER("server.request_awaits_map");
  ++clients_.at(request.connection->get_id()).awaiting_map_count;
  requests_awaiting_map_.push_back(std::move(request));
}

bool ClientTable::authorize_request(const Request& request) {
  if (map_.authorizations.empty()) return true;
  const std::string& name = clients_.at(request.connection->get_id()).certificate_name;
  const wire::Authorization* authorization = map_.find_authorization(name);
  if (authorization == nullptr) return true;
  if (map_.may_use_session(name, request.get_session())) {
    const Status status = access_verifier_.verify_request(*authorization, request.message);
    if (status) return true;
    if (has_response(request.message)) {
      request.fail(status.error());
      return false;
    }
  }
  refuse(*request.connection);
  return false;
}

bool ClientTable::is_overloaded(const ClientConnection& connection) const {
  return *pending_bytes_ > options_.max_pending_bytes ||
         connection.get_pending_bytes() > options_.max_pending_bytes / kConnectionShareDivisor;
}

bool ClientTable::needs_pause(const ClientConnection& connection) const {
  return is_overloaded(connection) || connection.get_unsent_bytes() > kMaxUnsentBytes;
}

// Only connections that deliver a message during an overload are paused, so that the cost does
// not depend on the number of idle clients.
void ClientTable::pause_if_needed(ConnectionId id) {
  const auto entry = clients_.find(id);
  if (entry == clients_.end()) return;
  Client& client = entry->second;
  if (client.is_paused || !needs_pause(*client.connection)) return;
  SEAMFS_COVER("server.connection_paused");
  client.is_paused = true;
  network_.set_receive_paused(id, true);
  paused_connections_.push_back(id);
  if (!resume_timer_.is_pending()) {
    resume_timer_.start(kBackpressurePollInterval, [this] { resume_paused_clients(); });
  }
}

void ClientTable::resume_paused_clients() {
  std::erase_if(paused_connections_, [this](ConnectionId id) {
    const auto entry = clients_.find(id);
    if (entry == clients_.end()) return true;
    Client& client = entry->second;
    if (is_overloaded(*client.connection)) client.is_congested = true;
    if (needs_pause(*client.connection)) return false;
    client.is_paused = false;
    network_.set_receive_paused(id, false);
    return true;
  });
  if (!paused_connections_.empty()) {
    resume_timer_.start(kBackpressurePollInterval, [this] { resume_paused_clients(); });
  }
}

}  // namespace seamfs::server
