#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>
#include <utility>

#include "server/service/manager_session.h"
#include "server/service/peer_permissions.h"
#include "server/service/request.h"
#include "server/service/session_contacts.h"
#include "shared/protocol/conversions.h"

namespace seamfs::server {

// The connections of all clients. It turns their batches into valid requests of live sessions,
// fences old generations (L8), refuses expiring and suspended sessions (L5, L12) and applies
// backpressure.
class ClientTable {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;
    // The connection is active, and the map has reached the request's lease epochs.
    virtual void handle_request(Request request) = 0;
    // The connection is no longer active. Never called from within a call to the table.
    virtual void handle_disconnect(ConnectionId connection) = 0;
  };

  ClientTable(Runtime& runtime, Network& network, const ClusterMap& map,
              const ServerOptions& options, Observer& observer);

  void set_manager_responsive(bool is_responsive) { is_manager_responsive_ = is_responsive; }

  void handle_accept(ConnectionId id);
  void handle_message(ReceivedMessage message);
  // Forgets a connection that has sent no hello, and leaves it open. Returns false for any other.
  bool release_unused_connection(ConnectionId id);
  void close(ConnectionId id);
  // Closes the connection of a client that broke the protocol.
  void reject(ConnectionId id, const Error& reason);

  void refuse_expired_sessions(const MapChange& change);
  // Continues with the connections and requests that waited for a newer map.
  void resume_after_map_change();
  // To be called once per heartbeat interval.
  void check_timeouts();

  // Returns the session's active connection, or null.
  [[nodiscard]] ClientConnection* find_connection(SessionId session) const;
  // True if, in the last interval, this server had paused the session's connection or bulk data
  // was moving on it. Such an interval does not count toward a timeout.
  [[nodiscard]] bool was_congested(SessionId session) const;
  [[nodiscard]] size_t get_connection_count() const { return clients_.size(); }
  SessionContacts& get_contacts() { return contacts_; }
  // Returns the sessions that have sent a keepalive since the last call.
  std::set<SessionId> take_keepalives() { return std::exchange(keepalive_sessions_, {}); }

 private:
  struct Client {
    std::shared_ptr<ClientConnection> connection;
    std::string certificate_name;
    Duration inactive_time{};  // Spent without being active, or with a request awaiting a map.
    size_t awaiting_map_count = 0;
    bool is_paused = false;
    bool is_congested = false;
    bool was_congested = false;
    uint64_t previous_unsent_bytes = 0;
    TimePoint transfer_expiry_time = TimePoint::min();  // Of the last progress within a frame.
  };
  struct SessionState {
    uint64_t generation = 0;
    ConnectionId connection = 0;
  };

  [[nodiscard]] const Client* find_client(SessionId session) const;
  void activate_if_ready(ClientConnection& connection);
  void handle_keepalive(const ClientConnection& connection, const wire::Keepalive& keepalive);
  void record_transfer_progress(Client& client);
  void acknowledge_partial_frame(Client& client);
  void refuse(ClientConnection& connection);
  void suspend(ClientConnection& connection);
  // Tells the client if its session may resume. Returns false while it may not.
  bool announce_resumption(const ClientConnection& connection);
  void notify_disconnect(ConnectionId id);
  void admit_request(Request request, PayloadReader& payload);
  void dispatch(Request request);
  // Otherwise fails the request, or refuses its connection (M16).
  bool authorize_request(const Request& request);
  [[nodiscard]] bool is_overloaded(const ClientConnection& connection) const;
  [[nodiscard]] bool needs_pause(const ClientConnection& connection) const;
  void pause_if_needed(ConnectionId id);
  void resume_paused_clients();

  Runtime& runtime_;
  Network& network_;
  const ClusterMap& map_;
  const ServerOptions& options_;
  Observer& observer_;
  bool is_manager_responsive_ = false;
  std::map<ConnectionId, Client> clients_;
  absl::flat_hash_map<SessionId, SessionState> sessions_;
  SessionContacts contacts_;
  AccessVerifier access_verifier_;
  std::set<SessionId> keepalive_sessions_;
  std::vector<ConnectionId> connections_awaiting_map_;
  std::set<ConnectionId> suspended_connections_;
  std::deque<Request> requests_awaiting_map_;
  SharedCounter pending_bytes_ = std::make_shared<uint64_t>();
  std::vector<ConnectionId> paused_connections_;
  Timer resume_timer_;
};

}  // namespace seamfs::server
