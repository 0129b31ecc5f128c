#include "simulation/runtime/fabric.h"

#include "simulation/runtime/simulated_network.h"

namespace seamfs::simulation {

void Fabric::block_direction(const std::string& source, const std::string& destination) {
  loop_.print_trace("FAULT block '{}' -> '{}'", source, destination);
  blocked_directions_.emplace(source, destination);
}

void Fabric::unblock_direction(const std::string& source, const std::string& destination) {
  loop_.print_trace("FAULT unblock '{}' -> '{}'", source, destination);
  blocked_directions_.erase({source, destination});
  retry_stalled_deliveries();
}

void Fabric::heal_partitions() {
  loop_.print_trace("FAULT heal partitions");
  blocked_directions_.clear();
  is_forwarding_blocked_ = false;
  retry_stalled_deliveries();
}

std::vector<Fabric::EndpointHandle> Fabric::list_endpoints(const std::string& node_name) {
  std::vector<EndpointHandle> endpoints;
  for (const SimulatedNetwork* network : newest_networks_[node_name]) {
    for (const auto& [id, endpoint] : network->endpoints_) endpoints.push_back(endpoint);
  }
  return endpoints;
}

void Fabric::reset_connections(const std::string& first, const std::string& second) {
  loop_.print_trace("FAULT reset connections '{}' <-> '{}'", first, second);
  for (const EndpointHandle& local : list_endpoints(first)) {
    const EndpointHandle remote = local.get_peer();
    if (!second.empty() && get_node_name(remote) != second) continue;
    reset_connection(local);
  }
  retry_stalled_deliveries();
}

void Fabric::reset_connection(const EndpointHandle& local) {
  for (const EndpointHandle& endpoint : {local, local.get_peer()}) {
    endpoint->inbound.clear();
    endpoint->inbound_bytes = 0;
    transmit_close(endpoint, ECONNRESET);
  }
}

void Fabric::stall_connections(const std::string& source, const std::string& destination,
                               Duration duration) {
  loop_.print_trace("FAULT stall '{}' -> '{}' for {}", source, destination, format_time(duration));
  for (const EndpointHandle& local : list_endpoints(source)) {
    const EndpointHandle remote = local.get_peer();
    if (get_node_name(remote) == destination) remote->stall_end = loop_.get_time() + duration;
  }
  loop_.schedule(duration, [this] { retry_stalled_deliveries(); });
}

bool Fabric::is_receive_paused(const std::string& source, const std::string& destination) {
  return std::ranges::any_of(list_endpoints(source), [&](const EndpointHandle& local) {
    return local.get_peer()->is_receive_paused && get_node_name(local.get_peer()) == destination;
  });
}

void Fabric::set_link_rates(const std::string& name, uint64_t send_rate, uint64_t receive_rate) {
  loop_.print_trace("FAULT link of '{}': send_rate={} receive_rate={}", name, send_rate,
                    receive_rate);
  links_[name].outbound.bytes_per_second = send_rate;
  links_[name].inbound.bytes_per_second = receive_rate;
}

Duration Fabric::enqueue_on_links(const EndpointHandle& receiver, uint64_t byte_count) {
  constexpr uint64_t kMaxSmallMessageBytes = 4 * kKiB;
  if (links_.empty() || byte_count <= kMaxSmallMessageBytes) return {};
  const auto enqueue = [byte_count, now = loop_.get_time()](LinkDirection& direction) {
    if (direction.bytes_per_second == 0) return Duration();
    direction.queue_end = std::max(direction.queue_end, now) +
                          Duration(byte_count * std::nano::den / direction.bytes_per_second);
    return direction.queue_end - now;
  };
  const Duration send_delay = enqueue(links_[get_node_name(receiver.get_peer())].outbound);
  return std::max(send_delay, enqueue(links_[get_node_name(receiver)].inbound));
}

HoldId Fabric::hold_messages(MessageFilter filter) {
  holds_.emplace(next_hold_, std::move(filter));
  return next_hold_++;
}

size_t Fabric::get_held_count(HoldId hold) const {
  return std::ranges::count(stalled_deliveries_, hold,
                            [](const EndpointHandle& receiver) { return receiver->hold; });
}

void Fabric::release_messages(HoldId hold) {
  holds_.erase(hold);
  retry_stalled_deliveries();
}

SimulatedNetwork* Fabric::find_network(const EndpointHandle& endpoint) const {
  if (endpoint->network != nullptr) return endpoint->network;
  const auto found = listeners_.find(endpoint.connection->address);
  return found == listeners_.end() ? nullptr : found->second.network;
}

const std::string& Fabric::get_node_name(const EndpointHandle& endpoint) const {
  const SimulatedNetwork* network = find_network(endpoint);
  return network != nullptr ? network->name_ : endpoint.connection->address;
}

void Fabric::transmit_packet(const EndpointHandle& receiver, Packet packet) {
  if (packet.kind == Packet::Kind::kMessage) {
    ++message_count_;
    if (observer_) {
      observer_({get_node_name(receiver.get_peer()), get_node_name(receiver), packet.header,
                 packet.payload.size()});
    }
  }
  Random& random = loop_.get_random();
  packet.arrival_time =
      loop_.get_time() + random.draw_duration(options_.min_latency, options_.max_latency);
  if (random.draw_boolean(options_.stall_probability)) {
    packet.arrival_time += random.draw_duration(Duration(0), options_.max_stall);
  }
  packet.arrival_time += enqueue_on_links(receiver, packet.byte_count);
  receiver->inbound_bytes += packet.byte_count;
  receiver->inbound.push_back(std::move(packet));
  schedule_delivery(receiver);
}

void Fabric::transmit_close(const EndpointHandle& receiver, int code) {
  transmit_packet(receiver, {.kind = Packet::Kind::kClose, .close_code = code});
}

void Fabric::lose_tail(const EndpointHandle& receiver) {
  Random& random = loop_.get_random();
  if (!random.draw_boolean(options_.tail_loss_probability)) return;
  auto& inbound = receiver->inbound;
  const size_t kept_count = random.draw_integer(0, inbound.size());
  while (inbound.size() > kept_count && inbound.back().kind == Packet::Kind::kMessage) {
    receiver->inbound_bytes -= inbound.back().byte_count;
    inbound.pop_back();
  }
}

void Fabric::schedule_delivery(const EndpointHandle& receiver) {
  if (receiver->is_delivery_pending || receiver->inbound.empty()) return;
  receiver->is_delivery_pending = true;
  loop_.schedule(receiver->inbound.front().arrival_time - loop_.get_time(),
                 [this, receiver] { deliver_packet(receiver); });
}

void Fabric::retry_stalled_deliveries() {
  for (const EndpointHandle& receiver : std::exchange(stalled_deliveries_, {})) {
    if (!receiver->inbound.empty() && is_delivery_stalled(receiver)) {
      stalled_deliveries_.push_back(receiver);
      continue;
    }
    // A random delay varies the order in which the connections resume.
    loop_.schedule(loop_.get_random().draw_duration(Duration(0), options_.max_latency),
                   [this, receiver] { deliver_packet(receiver); });
  }
}

bool Fabric::is_direction_blocked(const std::string& source, const std::string& destination) const {
  return std::ranges::any_of(blocked_directions_, [&](const auto& blocked) {
    return (blocked.first.empty() || blocked.first == source) &&
           (blocked.second.empty() || blocked.second == destination);
  });
}

bool Fabric::is_path_broken(const EndpointHandle& receiver) const {
  const SimulatedNetwork* network = find_network(receiver);
  if (receiver->hold != 0 || loop_.get_time() < receiver->stall_end ||
      (network != nullptr && network->is_powered_off_)) {
    return true;
  }
  const std::string& source = get_node_name(receiver.get_peer());
  const Connection& connection = *receiver.connection;
  if (connection.relay_name.empty()) return is_direction_blocked(source, get_node_name(receiver));
  return is_forwarding_blocked_ || is_direction_blocked(source, connection.relay_name) ||
         is_direction_blocked(connection.relay_name, get_node_name(receiver)) ||
         (connection.relay != nullptr &&
          (connection.relay->is_powered_off_ ||
           (connection.relay->runtime_.is_paused() && !connection.relay->runtime_.is_stopped())));
}

bool Fabric::is_delivery_stalled(const EndpointHandle& receiver) {
  receiver->hold = 0;
  if (is_path_broken(receiver)) return true;
  const std::string& source = get_node_name(receiver.get_peer());
  const std::string& destination = get_node_name(receiver);
  if (const SimulatedNetwork* network = find_network(receiver)) {
    if (network->runtime_.is_paused() && !network->runtime_.is_stopped()) return true;
  }
  const Packet& packet = receiver->inbound.front();
  if (receiver->handler == nullptr || packet.kind != Packet::Kind::kMessage) return false;
  if (receiver->is_receive_paused) return true;
  for (const auto& [hold, filter] : holds_) {
    if (filter({source, destination, packet.header, packet.payload.size()})) {
      receiver->hold = hold;
      return true;
    }
  }
  return false;
}

void Fabric::deliver_packet(const EndpointHandle& receiver) {
  if (!receiver->inbound.empty()) {
    if (is_delivery_stalled(receiver)) {
      stalled_deliveries_.push_back(receiver);
      return;
    }
    Packet packet = std::move(receiver->inbound.front());
    receiver->inbound.pop_front();
    receiver->inbound_bytes -= packet.byte_count;
    const Connection& connection = *receiver.connection;
    const bool has_lost_relay =
        !connection.relay_name.empty() &&
        (connection.relay == nullptr || connection.relay->runtime_.is_stopped());
    if (has_lost_relay && packet.kind != Packet::Kind::kClose) {
      reset_connection(receiver);
    } else {
      dispatch_packet(receiver, std::move(packet));
    }
  }
  receiver->is_delivery_pending = false;
  schedule_delivery(receiver);
}

void Fabric::accept_connection(const EndpointHandle& receiver) {
  const auto found = listeners_.find(receiver.connection->address);
  if (found == listeners_.end() || found->second.network->runtime_.is_stopped()) {
    transmit_close(receiver.get_peer(), ECONNREFUSED);
    return;
  }
  const Listener listener = found->second;
  if (listener.network->role_ != receiver.connection->expected_role) {
    transmit_close(receiver.get_peer(), EACCES);
    return;
  }
  listener.network->open_endpoint(receiver, *listener.handler);
  listener.network->runtime_.run_exclusive(
      [&] { listener.handler->handle_accept(receiver->id, receiver.get_peer()->network->role_); });
}

void Fabric::dispatch_packet(const EndpointHandle& receiver, Packet packet) {
  if (packet.kind == Packet::Kind::kConnect) {
    accept_connection(receiver);
    return;
  }
  const EndpointHandle sender = receiver.get_peer();
  ConnectionHandler* handler = receiver->handler;
  if (handler == nullptr) {
    // After a power loss, this reset is the only notice that the sender gets.
    if (packet.kind == Packet::Kind::kMessage && sender->handler != nullptr) {
      transmit_close(sender, ECONNRESET);
    }
    return;
  }
  SimulatedNetwork& network = *receiver->network;
  if (packet.kind == Packet::Kind::kClose) {
    loop_.print_trace("{} -> {} #{} closed, errno={}", get_node_name(sender), network.name_,
                      receiver->id, packet.close_code);
    receiver->handler = nullptr;
    network.endpoints_.erase(receiver->id);
    const Error reason{packet.close_code,
                       fmt::format("connection closed: address={} errno={}",
                                   receiver.connection->address, packet.close_code)};
    network.runtime_.run_exclusive([&] { handler->handle_close(receiver->id, reason); });
    return;
  }
  if (loop_.is_tracing()) {
    loop_.print_trace("{} -> {} #{} {}", get_node_name(sender), network.name_, receiver->id,
                      packet.header.ShortDebugString());
  }
  ReceivedMessage message{receiver->id, sender->network->role_, std::move(packet.header),
                          std::move(packet.payload)};
  network.runtime_.run_exclusive([&] { handler->handle_message(std::move(message)); });
}

}  // namespace seamfs::simulation
