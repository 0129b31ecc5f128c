#pragma once

#include <optional>
#include <string>
#include <vector>

#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/protocol/network.h"

namespace seamfs {

// Keeps a connection to the leading manager. While it has no leader, or the leader leaves a
// request unanswered, it connects to all managers and takes the one that greets it. It does
// the same after a renewal of the certificate, so that the leader knows the new serial number.
class ManagerLink : private ConnectionHandler {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // A new connection replaces the previous one, whose requests will not be answered.
    virtual void handle_manager_connect() = 0;
    virtual void handle_manager_response(wire::ManagerResponse response) = 0;
  };

  ManagerLink(Runtime& runtime, Network& network, std::vector<std::string> addresses,
              Listener& listener);

  void start();
  void stop();
  // Lets the manager omit from its snapshot what `map` has. The listener still gets a complete one.
  // To be called from handle_manager_connect(), before the first request.
  void offer_placement(const ClusterMap& map);
  // Drops the request if there is no connection. A request_id other than 0 expects a response.
  void send(wire::ManagerRequest request);
  [[nodiscard]] bool is_connected() const { return leader_ != 0; }
  // Returns that of the last greeting. See installation_id.h.
  [[nodiscard]] uint64_t get_installation_id() const { return installation_id_; }
  // True if the last attempt at every manager failed with an error other than a timeout.
  [[nodiscard]] bool is_rejected_by_all() const;
  // Describes why no leader has been reached, for error messages.
  [[nodiscard]] Error get_connect_error() const;

 private:
  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId connection, const Error& reason) override;
  void complete_snapshot(wire::MapUpdate& snapshot);
  [[nodiscard]] bool has_timed_out(ConnectionId connection, Duration silence) const;
  void check_connections();
  void check_certificate_renewal();
  void disconnect_all_except(ConnectionId kept);

  struct Manager {
    std::string address;
    ConnectionId connection = 0;
    TimePoint connect_time;
    TimePoint keepalive_time;  // Of the last keepalive, or else connect_time.
    Error last_error{ETIMEDOUT, "no answer"};
  };

  Runtime& runtime_;
  Network& network_;
  Listener& listener_;
  std::vector<Manager> managers_;
  ConnectionId leader_ = 0;
  // `leader_` has the previous certificate, and is not in `managers_`.
  bool is_leader_connection_outdated_ = false;
  // The last renewal, with the serial number and expiry time of the current file.
  CertificateInfo certificate_;
  uint64_t installation_id_ = 0;
  std::optional<TimePoint> unanswered_since_;
  std::optional<wire::MapUpdate> offered_placement_;  // Until the snapshot arrives.
  uint64_t offered_hash_ = 0;
  Timer timer_;
};

}  // namespace seamfs
