#pragma once

#include <optional>

#include "shared/protocol/receive_progress.h"
#include "simulation/runtime/fabric.h"

namespace seamfs::simulation {

// The Network of one simulated process. An address is any string.
class SimulatedNetwork : public Network, public ReceiveProgressSource {
 public:
  SimulatedNetwork(Fabric& fabric, SimulatedRuntime& runtime, std::string name, Role role);

  Status listen(const std::string& address, ConnectionHandler& handler) override;
  ConnectionId connect(const std::string& address, Role expected_role, TrafficClass traffic_class,
                       ConnectionHandler& handler) override;
  ConnectionId connect_through(const Peer& relay, const std::string& address, Role expected_role,
                               TrafficClass traffic_class, ConnectionHandler& handler) override;
  void set_forwarding_policy(ForwardingPolicy policy) override {
    forwarding_policy_ = std::move(policy);
  }
  void send(ConnectionId connection, wire::Envelope header, BufferList payload = {}) override;
  void close(ConnectionId connection) override;
  [[nodiscard]] size_t get_queued_bytes(ConnectionId connection) const override;
  [[nodiscard]] bool is_path_working(ConnectionId connection) const override;
  bool take_receive_progress(ConnectionId connection) override;
  void set_receive_paused(ConnectionId connection, bool is_paused) override;
  [[nodiscard]] const PeerIdentity* find_peer(ConnectionId connection) const override;

  // What the peers' find_peer() returns for this process, also on open connections.
  void set_identity(PeerIdentity identity) { identity_ = std::move(identity); }

  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] size_t get_connection_count() const { return endpoints_.size(); }

 private:
  friend class Fabric;
  friend class SimulatedNode;

  ConnectionId start_connection(std::shared_ptr<Fabric::Connection> connection,
                                ConnectionHandler& handler);
  void open_endpoint(const Fabric::EndpointHandle& endpoint, ConnectionHandler& handler);
  void close_all_endpoints(bool is_power_loss);
  void resume_deliveries() { fabric_.retry_stalled_deliveries(); }

  Fabric& fabric_;
  SimulatedRuntime& runtime_;
  std::string name_;
  Role role_;
  std::optional<PeerIdentity> identity_;
  std::optional<ForwardingPolicy> forwarding_policy_;
  bool is_powered_off_ = false;
  ConnectionId next_connection_ = 1;
  absl::btree_map<ConnectionId, Fabric::EndpointHandle> endpoints_;  // The open ones.
};

}  // namespace seamfs::simulation
