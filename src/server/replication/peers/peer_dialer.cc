#include "server/replication/peers/peer_dialer.h"

#include "shared/cluster/target_address.h"

namespace seamfs::replication {
namespace {

// Between attempts to connect that got no reply.
constexpr Duration kReconnectDelay = std::chrono::milliseconds(300);
// TCP's retransmission backoff would otherwise outlast a partition.
constexpr Duration kFirstReplyTimeout = std::chrono::seconds(3);
// While the peer's operating system acknowledges. The handshake may be queued behind those of many
// clients, and another attempt would start at the end of that queue.
constexpr Duration kQueuedHandshakeTimeout = std::chrono::seconds(20);

}  // namespace

PeerDialer::PeerDialer(Network& network, MemberId self, Options options)
    : network_(network), self_(self), options_(std::move(options)) {}

void PeerDialer::set_peers(const PeerTable& peers) {
  std::erase_if(links_, [&](const auto& entry) {
    const auto peer = peers.find(entry.first);
    if (peer != peers.end() && peer->second->incarnation() == entry.second.peer.incarnation) {
      return false;
    }
    disconnect(entry.first);
    return true;
  });
  for (const auto& [id, target] : peers) {
    if (links_.contains(id)) continue;
    connect(
        links_[id] = {.peer = {id, target->incarnation()}, .address = get_target_address(*target)});
  }
}

void PeerDialer::advance_time(Duration elapsed) {
  for (auto& [target, link] : links_) {
    link.idle_time += elapsed;
    const Duration timeout = link.has_replied ? options_.silence_timeout : kFirstReplyTimeout;
    if (link.connection != 0 && link.idle_time > timeout &&
        (link.has_replied || link.idle_time > kQueuedHandshakeTimeout ||
         !network_.is_path_working(link.connection))) {
      handle_close(link.connection, {ETIMEDOUT, "no reply"});
    }
    if (link.connection == 0 && (link.has_replied || link.idle_time >= kReconnectDelay)) {
      connect(link);
    }
  }
}

void PeerDialer::disconnect(TargetId target) {
  const ConnectionId connection = get_connection(target);
  if (connection == 0) return;
  network_.close(connection);
  targets_by_connection_.erase(connection);
  links_.at(target).connection = 0;
}

ConnectionId PeerDialer::get_connection(TargetId target) const {
  const auto link = links_.find(target);
  return link == links_.end() ? 0 : link->second.connection;
}

std::optional<TargetId> PeerDialer::find_target(ConnectionId connection) const {
  const auto found = targets_by_connection_.find(connection);
  if (found == targets_by_connection_.end()) return std::nullopt;
  return found->second;
}

void PeerDialer::send_request(TargetId target, wire::Envelope request, BufferList payload) {
  if (get_connection(target) == 0) return;
  const Link& link = links_.at(target);
  wire::PeerMessage& message = *request.mutable_peer_message();
  encode_member(self_, message.mutable_sender());
  encode_member(link.peer, message.mutable_receiver());
  message.set_connection_generation(link.generation);
  network_.send(link.connection, std::move(request), std::move(payload));
}

void PeerDialer::handle_message(ReceivedMessage message) {
  const TargetId target = targets_by_connection_.at(message.connection);
  Link& link = links_.at(target);
  link.idle_time = {};
  link.has_replied = true;
  options_.handle_reply(target, std::move(message));
}

void PeerDialer::handle_close(ConnectionId connection, const Error& reason) {
  const TargetId target = targets_by_connection_.at(connection);
  disconnect(target);
  options_.handle_disconnect(target, reason);
}

void PeerDialer::connect(Link& link) {
  link.connection = network_.connect(link.address, Role::kServer, options_.traffic_class, *this);
  link.generation = ++last_generation_;
  link.idle_time = {};
  link.has_replied = false;
  targets_by_connection_[link.connection] = link.peer.target;
}

}  // namespace seamfs::replication
