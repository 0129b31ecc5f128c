#include "server/replication/peer_dialer.h"

namespace seamfs::replication {
namespace {

// Between attempts to connect that got no reply.
constexpr Duration kReconnectDelay = std::chrono::milliseconds(300);
// TCP's retransmission backoff would otherwise outlast a partition.
constexpr Duration kFirstReplyTimeout = std::chrono::seconds(3);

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
  for (const auto& [id, server] : peers) {
    if (links_.contains(id)) continue;
    connect(links_[id] = {.peer = {id, server->incarnation()}, .address = server->address()});
  }
}

void PeerDialer::advance_time(Duration elapsed) {
  for (auto& [server, link] : links_) {
    link.idle_time += elapsed;
    const Duration timeout = link.has_replied ? options_.silence_timeout : kFirstReplyTimeout;
    if (link.connection != 0 && link.idle_time > timeout) {
      handle_close(link.connection, {ETIMEDOUT, "no reply"});
    }
    if (link.connection == 0 && (link.has_replied || link.idle_time >= kReconnectDelay)) {
      connect(link);
    }
  }
}

void PeerDialer::disconnect(ServerId server) {
  const ConnectionId connection = get_connection(server);
  if (connection == 0) return;
  network_.close(connection);
  servers_by_connection_.erase(connection);
  links_.at(server).connection = 0;
}

ConnectionId PeerDialer::get_connection(ServerId server) const {
  const auto link = links_.find(server);
  return link == links_.end() ? 0 : link->second.connection;
}

std::optional<ServerId> PeerDialer::find_server(ConnectionId connection) const {
  const auto found = servers_by_connection_.find(connection);
  if (found == servers_by_connection_.end()) return std::nullopt;
  return found->second;
}

void PeerDialer::send_request(ServerId server, wire::Envelope request, BufferList payload) {
  if (get_connection(server) == 0) return;
  const Link& link = links_.at(server);
  wire::PeerMessage& message = *request.mutable_peer_message();
  encode_member(self_, message.mutable_sender());
  encode_member(link.peer, message.mutable_receiver());
  message.set_connection_generation(link.generation);
  network_.send(link.connection, std::move(request), std::move(payload));
}

void PeerDialer::handle_message(ReceivedMessage message) {
  const ServerId server = servers_by_connection_.at(message.connection);
  Link& link = links_.at(server);
  link.idle_time = {};
  link.has_replied = true;
  options_.handle_reply(server, std::move(message));
}

void PeerDialer::handle_close(ConnectionId connection, const Error& reason) {
  const ServerId server = servers_by_connection_.at(connection);
  disconnect(server);
  options_.handle_disconnect(server, reason);
}

void PeerDialer::connect(Link& link) {
  link.connection = network_.connect(link.address, Role::kServer, options_.traffic_class, *this);
  link.generation = ++last_generation_;
  link.idle_time = {};
  link.has_replied = false;
  servers_by_connection_[link.connection] = link.peer.server;
}

}  // namespace seamfs::replication
