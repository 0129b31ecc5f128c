#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "shared/protocol/network.h"
#include "simulation/runtime/simulated_runtime.h"

namespace seamfs::simulation {

struct NetworkOptions {
  Duration min_latency = std::chrono::microseconds(100);
  Duration max_latency = std::chrono::microseconds(300);
  // A message, and those behind it, is delayed by up to `max_stall` with this probability.
  double stall_probability = 0;
  Duration max_stall = std::chrono::milliseconds(50);
  // The probability that a close or a crash loses messages that are in flight.
  double tail_loss_probability = 0;
  // Bytes in flight beyond this count toward get_queued_bytes().
  size_t socket_buffer_bytes = 256 * kKiB;
};

// A message in flight. `source` and `destination` are node names.
struct MessageView {
  const std::string& source;
  const std::string& destination;
  const wire::Envelope& header;
  size_t payload_bytes;
};

using MessageFilter = std::function<bool(const MessageView&)>;
using HoldId = uint64_t;

class SimulatedNetwork;

// Carries the messages between all nodes, and injects network faults. Nodes are identified by
// name, so a partition outlives a restart. Partitions and holds stall connections, as TCP does:
// they lose nothing and keep the order.
class Fabric {
 public:
  Fabric(EventLoop& loop, NetworkOptions options) : loop_(loop), options_(options) {}

  NetworkOptions& get_options() { return options_; }

  // Stalls what `source` sends to `destination`, but not what it sends through a relay. An empty
  // name stands for every node.
  void block_direction(const std::string& source, const std::string& destination);
  void unblock_direction(const std::string& source, const std::string& destination);
  void partition_nodes(const std::string& first, const std::string& second) {
    block_direction(first, second);
    block_direction(second, first);
  }
  void reconnect_nodes(const std::string& first, const std::string& second) {
    unblock_direction(first, second);
    unblock_direction(second, first);
  }
  void isolate_node(const std::string& name) { partition_nodes(name, ""); }
  // Stalls all forwarded connections, until heal_partitions().
  void block_forwarding() { is_forwarding_blocked_ = true; }
  void heal_partitions();
  // Both ends get ECONNRESET, and messages in flight are lost. `second` may be empty, as above.
  void reset_connections(const std::string& first, const std::string& second = "");
  // Delays by `duration` all that the open connections from `source` to `destination` carry from
  // now on, as when a route fails for single flows. New connections are not affected.
  void stall_connections(const std::string& source, const std::string& destination,
                         Duration duration);

  // True if `destination` has stopped reading a connection from `source`.
  bool is_receive_paused(const std::string& source, const std::string& destination);

  // Limits what a node sends and receives, in bytes per second. 0 is unlimited. Connections share a
  // limit in FIFO order, except that a small message waits only for its own connection.
  void set_link_rates(const std::string& name, uint64_t send_rate, uint64_t receive_rate);

  // Holds each message that matches `filter` on arrival, and all behind it on its connection.
  HoldId hold_messages(MessageFilter filter);
  [[nodiscard]] size_t get_held_count(HoldId hold) const;
  // Removes the filter and lets the held messages proceed.
  void release_messages(HoldId hold);

  // `observer` sees each message when it is sent.
  void set_observer(std::function<void(const MessageView&)> observer) {
    observer_ = std::move(observer);
  }
  [[nodiscard]] uint64_t get_message_count() const { return message_count_; }

 private:
  friend class SimulatedNetwork;

  struct Packet {
    enum class Kind { kConnect, kMessage, kClose };
    Kind kind = Kind::kMessage;
    Duration arrival_time{};
    size_t byte_count = 0;
    wire::Envelope header;
    Buffer payload;
    int close_code = ECONNRESET;
  };
  struct Endpoint {
    SimulatedNetwork* network = nullptr;  // Null until the connection request has arrived.
    ConnectionId id = 0;
    ConnectionHandler* handler = nullptr;  // Null unless the endpoint is open.
    bool is_receive_paused = false;
    bool is_delivery_pending = false;  // Scheduled, or listed in stalled_deliveries_.
    HoldId hold = 0;
    Duration stall_end{};
    size_t inbound_bytes = 0;
    std::deque<Packet> inbound;
  };
  struct Connection {
    std::string address;
    Role expected_role = Role::kServer;
    std::string relay_name;                   // Empty unless the connection is forwarded.
    const SimulatedNetwork* relay = nullptr;  // Null if that node refuses.
    std::array<Endpoint, 2> endpoints;        // The initiator is first.
  };
  struct EndpointHandle {
    std::shared_ptr<Connection> connection;
    size_t side = 0;

    Endpoint* operator->() const { return &connection->endpoints.at(side); }
    [[nodiscard]] EndpointHandle get_peer() const { return {connection, 1 - side}; }
  };
  struct Listener {
    SimulatedNetwork* network = nullptr;
    ConnectionHandler* handler = nullptr;
  };

  struct LinkDirection {
    uint64_t bytes_per_second = 0;
    Duration queue_end{};
  };
  struct Link {
    LinkDirection outbound;
    LinkDirection inbound;
  };

  // Returns the time that the bytes spend in the links of both ends.
  Duration enqueue_on_links(const EndpointHandle& receiver, uint64_t byte_count);
  std::vector<EndpointHandle> list_endpoints(const std::string& node_name);
  void transmit_packet(const EndpointHandle& receiver, Packet packet);
  void transmit_close(const EndpointHandle& receiver, int code);
  void lose_tail(const EndpointHandle& receiver);
  void schedule_delivery(const EndpointHandle& receiver);
  void reset_connection(const EndpointHandle& local);
  void deliver_packet(const EndpointHandle& receiver);
  void accept_connection(const EndpointHandle& receiver);
  void dispatch_packet(const EndpointHandle& receiver, Packet packet);
  void retry_stalled_deliveries();
  [[nodiscard]] bool is_direction_blocked(const std::string& source,
                                          const std::string& destination) const;
  [[nodiscard]] bool is_path_broken(const EndpointHandle& receiver) const;
  bool is_delivery_stalled(const EndpointHandle& receiver);
  [[nodiscard]] SimulatedNetwork* find_network(const EndpointHandle& endpoint) const;
  [[nodiscard]] const std::string& get_node_name(const EndpointHandle& endpoint) const;

  EventLoop& loop_;
  NetworkOptions options_;
  absl::flat_hash_map<std::string, Listener> listeners_;  // By address.
  // By node name: those of its newest process.
  absl::flat_hash_map<std::string, std::vector<SimulatedNetwork*>> newest_networks_;
  absl::btree_set<std::pair<std::string, std::string>> blocked_directions_;
  bool is_forwarding_blocked_ = false;
  absl::btree_map<HoldId, MessageFilter> holds_;
  std::map<std::string, Link> links_;  // By node name.
  HoldId next_hold_ = 1;
  std::vector<EndpointHandle> stalled_deliveries_;
  std::function<void(const MessageView&)> observer_;
  uint64_t message_count_ = 0;
};

}  // namespace seamfs::simulation
