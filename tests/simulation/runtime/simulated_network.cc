#include "simulation/runtime/simulated_network.h"

#include "shared/common/address.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kSegmentBytes = 1460;

Buffer concatenate_buffers(BufferList buffers) {
  if (buffers.empty()) return {};
  if (buffers.size() == 1) return std::move(buffers.front());
  size_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.size();
  Buffer result = Buffer::allocate(byte_count);
  auto output = result.get_mutable_bytes().begin();
  for (const Buffer& buffer : buffers) output = std::copy_n(buffer.data(), buffer.size(), output);
  return result;
}

}  // namespace

SimulatedNetwork::SimulatedNetwork(Fabric& fabric, SimulatedRuntime& runtime, std::string name,
                                   Role role)
    : fabric_(fabric), runtime_(runtime), name_(std::move(name)), role_(role) {
  std::vector<SimulatedNetwork*>& networks = fabric_.newest_networks_[name_];
  if (!networks.empty() && networks.front()->runtime_.is_stopped()) {
    for (SimulatedNetwork* predecessor : std::exchange(networks, {})) {
      if (std::exchange(predecessor->is_powered_off_, false)) resume_deliveries();
    }
  }
  networks.push_back(this);
}

Status SimulatedNetwork::listen(const std::string& address, ConnectionHandler& handler) {
  Fabric::Listener& listener = fabric_.listeners_[address];
  if (listener.network != nullptr && !listener.network->runtime_.is_stopped()) {
    return make_error(EADDRINUSE, "address={} is in use by {}", address, listener.network->name_);
  }
  listener = {this, &handler};
  resume_deliveries();
  return {};
}

void SimulatedNetwork::open_endpoint(const Fabric::EndpointHandle& endpoint,
                                     ConnectionHandler& handler) {
  endpoint->network = this;
  endpoint->id = next_connection_++;
  endpoint->handler = &handler;
  endpoints_.emplace(endpoint->id, endpoint);
}

ConnectionId SimulatedNetwork::connect(const std::string& address, Role expected_role,
                                       TrafficClass /*traffic_class*/, ConnectionHandler& handler) {
  return start_connection(
      std::make_shared<Fabric::Connection>(Fabric::Connection{address, expected_role}), handler);
}

// The relay's address is its node name.
ConnectionId SimulatedNetwork::connect_through(const Peer& relay, const std::string& address,
                                               Role expected_role, TrafficClass /*traffic_class*/,
                                               ConnectionHandler& handler) {
  Fabric::Connection connection{address, expected_role, relay.address};
  for (const SimulatedNetwork* network : fabric_.newest_networks_[relay.address]) {
    if (network->forwarding_policy_ &&
        network->forwarding_policy_->permits(role_, identity_ ? identity_->certificate.serial : 0,
                                             split_endpoint_address(address).socket_address)) {
      connection.relay = network;
    }
  }
  return start_connection(std::make_shared<Fabric::Connection>(std::move(connection)), handler);
}

ConnectionId SimulatedNetwork::start_connection(std::shared_ptr<Fabric::Connection> connection,
                                                ConnectionHandler& handler) {
  if (runtime_.is_stopped()) return next_connection_++;
  const Fabric::EndpointHandle local{std::move(connection)};
  open_endpoint(local, handler);
  fabric_.transmit_packet(local.get_peer(), {.kind = Fabric::Packet::Kind::kConnect});
  return local->id;
}

void SimulatedNetwork::send(ConnectionId connection, wire::Envelope header, BufferList payload) {
  const auto found = endpoints_.find(connection);
  if (found == endpoints_.end()) return;
  Buffer bytes = concatenate_buffers(std::move(payload));
  const size_t header_bytes = header.ByteSizeLong();
  SEAMFS_CHECK(header_bytes <= kMaxHeaderBytes && bytes.size() <= kMaxPayloadBytes,
               "oversized frame from {}: header_bytes={} payload_bytes={}", name_, header_bytes,
               bytes.size());
  const size_t byte_count = header_bytes + bytes.size();
  fabric_.transmit_packet(
      found->second.get_peer(),
      {.byte_count = byte_count, .header = std::move(header), .payload = std::move(bytes)});
}

void SimulatedNetwork::close(ConnectionId connection) {
  const auto entry = endpoints_.extract(connection);
  if (entry.empty()) return;
  const Fabric::EndpointHandle& local = entry.mapped();
  local->handler = nullptr;
  fabric_.lose_tail(local.get_peer());
  if (!is_powered_off_) fabric_.transmit_close(local.get_peer(), ECONNRESET);
}

void SimulatedNetwork::close_all_endpoints(bool is_power_loss) {
  is_powered_off_ = is_power_loss;
  while (!endpoints_.empty()) close(endpoints_.begin()->first);
  resume_deliveries();
}

size_t SimulatedNetwork::get_queued_bytes(ConnectionId connection) const {
  const auto found = endpoints_.find(connection);
  if (found == endpoints_.end()) return 0;
  const size_t byte_count = found->second.get_peer()->inbound_bytes;
  return byte_count - std::min(byte_count, fabric_.options_.socket_buffer_bytes);
}

// A paused process still acknowledges. A held message stands for a lost packet.
bool SimulatedNetwork::is_path_working(ConnectionId connection) const {
  const auto found = endpoints_.find(connection);
  return found != endpoints_.end() && !fabric_.is_path_broken(found->second) &&
         !fabric_.is_path_broken(found->second.get_peer());
}

// TCP shares a limited link among its connections, so each one's first message makes progress.
bool SimulatedNetwork::take_receive_progress(ConnectionId connection) {
  const auto found = endpoints_.find(connection);
  if (fabric_.links_.empty() || found == endpoints_.end()) return false;
  const Fabric::EndpointHandle& local = found->second;
  const std::string& sender_name = fabric_.get_node_name(local.get_peer());
  const bool is_rate_limited = fabric_.links_[name_].inbound.bytes_per_second != 0 ||
                               fabric_.links_[sender_name].outbound.bytes_per_second != 0;
  return is_rate_limited && !local->inbound.empty() &&
         local->inbound.front().byte_count > kSegmentBytes &&
         local->inbound.front().arrival_time > fabric_.loop_.get_time() &&
         !fabric_.is_delivery_stalled(local);
}

void SimulatedNetwork::set_receive_paused(ConnectionId connection, bool is_paused) {
  const auto found = endpoints_.find(connection);
  if (found == endpoints_.end()) return;
  if (std::exchange(found->second->is_receive_paused, is_paused) && !is_paused) resume_deliveries();
}

const PeerIdentity* SimulatedNetwork::find_peer(ConnectionId connection) const {
  const auto found = endpoints_.find(connection);
  if (found == endpoints_.end()) return nullptr;
  const SimulatedNetwork* peer = found->second.get_peer()->network;
  return peer != nullptr && peer->identity_ ? &*peer->identity_ : nullptr;
}

}  // namespace seamfs::simulation
