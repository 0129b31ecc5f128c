#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "shared/cluster/cluster_map.h"
#include "shared/common/runtime.h"
#include "shared/protocol/receive_progress.h"

namespace seamfs {

// The Network of a client. If the path to a server or a manager fails, it sends the next
// connections through a node that the client reaches, and returns when the direct path works again
// (L14). It learns of failures from the connections that its users give up. A peer that is merely
// slow keeps its path.
class PathSelector final : public Network, public ReceiveProgressSource, private ConnectionHandler {
 public:
  PathSelector(Runtime& runtime, Network& network,
               const std::vector<std::string>& manager_addresses);

  void handle_map_change(const ClusterMap& map);
  // Ends the probes of direct paths.
  void stop();
  // Returns the nodes that have answered through a relay.
  [[nodiscard]] std::vector<std::string> list_forwarded_addresses() const;

  Status listen(const std::string& address, ConnectionHandler& handler) override {
    return network_.listen(address, handler);
  }
  ConnectionId connect(const std::string& address, Role expected_role, TrafficClass traffic_class,
                       ConnectionHandler& handler) override;
  ConnectionId connect_through(const Peer& relay, const std::string& address, Role expected_role,
                               TrafficClass traffic_class, ConnectionHandler& handler) override {
    return network_.connect_through(relay, address, expected_role, traffic_class, handler);
  }
  void set_forwarding_policy(ForwardingPolicy policy) override {
    network_.set_forwarding_policy(std::move(policy));
  }
  void send(ConnectionId id, wire::Envelope header, BufferList payload) override {
    network_.send(id, std::move(header), std::move(payload));
  }
  void close(ConnectionId id) override;
  [[nodiscard]] size_t get_queued_bytes(ConnectionId id) const override {
    return network_.get_queued_bytes(id);
  }
  void set_receive_paused(ConnectionId id, bool is_paused) override {
    network_.set_receive_paused(id, is_paused);
  }
  // False for a forwarded connection, whose second hop is unknown.
  [[nodiscard]] bool is_path_working(ConnectionId id) const override;
  [[nodiscard]] CertificateInfo get_own_certificate() const override {
    return network_.get_own_certificate();
  }
  bool take_receive_progress(ConnectionId id) override;

 private:
  // A server or a manager.
  struct Node {
    Role role = Role::kServer;
    bool is_up = false;
    uint64_t incarnation = 0;
    std::optional<Peer> relay;
    uint64_t path_version = 0;    // Increases with each change of `relay`.
    int relay_attempt_count = 0;  // Since the last answer or direct attempt.
    bool has_direct_path_failed = false;
    bool has_relay_answered = false;
    TimePoint answer_time = TimePoint::min();  // On the current path.
    TimePoint switch_time = TimePoint::min();
    std::optional<TimePoint> refused_since;
    Duration min_relay_duration{};  // Grows while a direct path keeps failing.
    ConnectionId probe = 0;
  };
  using NodeMap = std::map<std::string, Node>;  // By HOST:PORT. Never erased.
  struct Connection {
    NodeMap::iterator node;
    ConnectionHandler* handler = nullptr;  // Null for a probe.
    uint64_t path_version = 0;
    bool is_forwarded = false;
    TimePoint answer_time;  // Or of the start.
  };

  void handle_message(ReceivedMessage message) override;
  void handle_close(ConnectionId id, const Error& reason) override;
  void record_answer(Connection& connection);
  void handle_path_failure(NodeMap::iterator node, bool may_try_relay);
  std::optional<Peer> select_relay(NodeMap::const_iterator node);
  void set_path(Node& node, std::optional<Peer> relay);
  void start_probes();
  void finish_probes();

  Runtime& runtime_;
  Network& network_;
  NodeMap nodes_;
  absl::flat_hash_map<ConnectionId, Connection> connections_;
  Timer probe_timer_;
};

}  // namespace seamfs
