#include "client/filesystem/path_selector.h"

#include <spdlog/spdlog.h>

#include "shared/common/address.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

using namespace std::chrono_literals;

// A connection that is closed after a shorter silence was no longer needed.
constexpr Duration kMinSilence = 2s;
// A refusal comes from a firewall if the map shows the server as up for this long.
constexpr Duration kMinRefusalDuration = 5s;
constexpr Duration kRecentAnswerAge = 10s;
constexpr int kMaxRelayAttemptCount = 2;
constexpr Duration kProbeInterval = 4s;
constexpr Duration kProbeDuration = 1s;
// A direct path may pass a probe and still drop large packets.
constexpr Duration kMinRelayDuration = 4s;
constexpr Duration kMaxRelayDuration = 5min;

}  // namespace

PathSelector::PathSelector(Runtime& runtime, Network& network,
                           const std::vector<std::string>& manager_addresses)
    : runtime_(runtime), network_(network), probe_timer_(runtime) {
  for (const std::string& address : manager_addresses) {
    nodes_[address] = {.role = Role::kManager, .is_up = true};
  }
}

void PathSelector::handle_map_change(const ClusterMap& map) {
  std::map<std::string_view, uint64_t> incarnations;
  for (const auto& [id, target] : map.targets) {
    if (!target.is_up()) continue;
    incarnations[target.address()] = target.incarnation();
    nodes_.try_emplace(target.address());
  }
  for (auto& [address, node] : nodes_) {
    if (node.role != Role::kServer) continue;
    const auto entry = incarnations.find(address);
    node.is_up = entry != incarnations.end();
    if (node.is_up && std::exchange(node.incarnation, entry->second) == entry->second) continue;
    // The server's outage explains the failures.
    set_path(node, std::nullopt);
    node.has_direct_path_failed = false;
  }
}

void PathSelector::stop() {
  probe_timer_.cancel();
  for (auto& [address, node] : nodes_) {
    if (connections_.erase(node.probe) > 0) network_.close(node.probe);
  }
}

std::vector<std::string> PathSelector::list_forwarded_addresses() const {
  std::vector<std::string> addresses;
  for (const auto& [address, node] : nodes_) {
    if (node.has_relay_answered) addresses.push_back(address);
  }
  return addresses;
}

ConnectionId PathSelector::connect(const std::string& address, Role expected_role,
                                   TrafficClass traffic_class, ConnectionHandler& handler) {
  const auto entry = nodes_.try_emplace(split_endpoint_address(address).socket_address).first;
  const Node& node = entry->second;
  const ConnectionId id =
      node.relay
          ? network_.connect_through(*node.relay, address, expected_role, traffic_class, *this)
          : network_.connect(address, expected_role, traffic_class, *this);
  connections_[id] = {entry, &handler, node.path_version, node.relay.has_value(),
                      runtime_.get_time()};
  return id;
}

void PathSelector::close(ConnectionId id) {
  if (const auto entry = connections_.find(id); entry != connections_.end()) {
    const Connection connection = entry->second;
    Node& node = connection.node->second;
    const TimePoint now = runtime_.get_time();
    if (connection.path_version != node.path_version) {
      // Its path has been replaced.
    } else if (is_path_working(id)) {
      node.answer_time = now;
      node.has_direct_path_failed = false;
    } else if (now - std::max(connection.answer_time, node.answer_time) >= kMinSilence) {
      handle_path_failure(connection.node, /*may_try_relay=*/true);
    }
    connections_.erase(id);
  }
  network_.close(id);
}

bool PathSelector::is_path_working(ConnectionId id) const {
  const auto entry = connections_.find(id);
  return entry != connections_.end() && !entry->second.is_forwarded && network_.is_path_working(id);
}

bool PathSelector::take_receive_progress(ConnectionId id) {
  if (!seamfs::take_receive_progress(network_, id)) return false;
  record_answer(connections_.at(id));
  return true;
}

void PathSelector::handle_message(ReceivedMessage message) {
  Connection& connection = connections_.at(message.connection);
  if (connection.handler == nullptr) return;
  record_answer(connection);
  connection.handler->handle_message(std::move(message));
}

void PathSelector::record_answer(Connection& connection) {
  connection.answer_time = runtime_.get_time();
  auto& [address, node] = *connection.node;
  if (connection.path_version != node.path_version) return;
  node.answer_time = connection.answer_time;
  node.relay_attempt_count = 0;
  node.refused_since.reset();
  if (!node.relay) {
    node.has_direct_path_failed = false;
  } else if (!std::exchange(node.has_relay_answered, true)) {
    SEAMFS_COVER("client.path_forwarded");
    spdlog::info("{} is reachable only through {}", address, node.relay->address);
  }
}

void PathSelector::handle_close(ConnectionId id, const Error& reason) {
  const Connection connection = connections_.extract(id).mapped();
  if (connection.handler == nullptr) return;
  Node& node = connection.node->second;
  const TimePoint now = runtime_.get_time();
  if (connection.path_version != node.path_version) {
    // Its path has been replaced.
  } else if (connection.is_forwarded) {
    // The node may be dead, and each attempt would cost a relay a handshake.
    handle_path_failure(connection.node, /*may_try_relay=*/false);
  } else if (reason.code == ECONNREFUSED && node.role == Role::kServer) {
    if (!node.refused_since) node.refused_since = now;
    if (now - *node.refused_since >= kMinRefusalDuration)
      handle_path_failure(connection.node, true);
  } else if (reason.code == EHOSTUNREACH || reason.code == ENETUNREACH) {
    if (node.switch_time + kMinSilence <= now) handle_path_failure(connection.node, true);
  }
  connection.handler->handle_close(id, reason);
}

void PathSelector::handle_path_failure(NodeMap::iterator entry, bool may_try_relay) {
  Node& node = entry->second;
  if (!node.is_up || !SEAMFS_RULE("L14.forward")) return;
  if (!node.relay) {
    node.has_direct_path_failed = true;
    if (node.switch_time + kMaxRelayDuration < runtime_.get_time()) node.min_relay_duration = {};
  }
  const bool uses_relay = may_try_relay && node.relay_attempt_count++ < kMaxRelayAttemptCount;
  set_path(node, uses_relay ? select_relay(entry) : std::nullopt);
  if (node.relay && !probe_timer_.is_pending()) {
    probe_timer_.start(kProbeInterval, [this] { start_probes(); });
  }
}

// Prefers the nodes that have just answered, and then those whose path is untested.
std::optional<Peer> PathSelector::select_relay(NodeMap::const_iterator destination) {
  const std::optional<Peer>& failed_relay = destination->second.relay;
  const TimePoint now = runtime_.get_time();
  std::map<int, std::vector<Peer>> relays_by_rank;
  for (const auto& [address, node] : nodes_) {
    // Managers forward only to each other, and serve a client that has no map yet.
    if (!node.is_up || address == destination->first ||
        (node.role == Role::kManager && destination->second.role != Role::kManager) ||
        (failed_relay && address == failed_relay->address)) {
      continue;
    }
    const int rank = node.has_direct_path_failed                 ? 3
                     : node.answer_time + kMinSilence > now      ? 0
                     : node.answer_time + kRecentAnswerAge > now ? 1
                                                                 : 2;
    relays_by_rank[rank].push_back({address, node.role});
  }
  if (relays_by_rank.empty()) return std::nullopt;
  const std::vector<Peer>& relays = relays_by_rank.begin()->second;
  return relays[runtime_.generate_random() % relays.size()];
}

void PathSelector::set_path(Node& node, std::optional<Peer> relay) {
  node.refused_since.reset();
  if (!relay) node.relay_attempt_count = 0;
  if (!relay && !node.relay) return;
  node.relay = std::move(relay);
  ++node.path_version;
  node.has_relay_answered = false;
  node.answer_time = TimePoint::min();
  node.switch_time = runtime_.get_time();
}

void PathSelector::start_probes() {
  for (auto entry = nodes_.begin(); entry != nodes_.end(); ++entry) {
    auto& [address, node] = *entry;
    if (!node.relay || runtime_.get_time() < node.switch_time + node.min_relay_duration) continue;
    node.probe = network_.connect(address, node.role, TrafficClass::kControl, *this);
    connections_[node.probe] = {.node = entry};
  }
  probe_timer_.start(kProbeDuration, [this] { finish_probes(); });
}

void PathSelector::finish_probes() {
  for (auto& [address, node] : nodes_) {
    if (connections_.erase(node.probe) == 0) continue;
    const bool is_working = network_.is_path_working(node.probe);
    network_.close(node.probe);
    if (!is_working) continue;
    SEAMFS_COVER("client.path_restored");
    node.has_direct_path_failed = false;
    node.min_relay_duration =
        std::clamp(2 * node.min_relay_duration, kMinRelayDuration, kMaxRelayDuration);
    set_path(node, std::nullopt);
  }
  if (std::ranges::any_of(nodes_, [](const auto& entry) { return entry.second.relay.has_value(); }))
    probe_timer_.start(kProbeInterval, [this] { start_probes(); });

  std::set<ConnectionId> outdated_connections;
  for (const auto& [id, connection] : connections_) {
    if (connection.is_forwarded && !connection.node->second.relay &&
        !connection.node->second.has_direct_path_failed) {
      outdated_connections.insert(id);
    }
  }
  for (const ConnectionId id : outdated_connections) {
    if (!connections_.contains(id)) continue;  // A handler has closed it.
    network_.close(id);
    handle_close(id, {ECONNRESET, "the direct path works again"});
  }
}

}  // namespace seamfs
