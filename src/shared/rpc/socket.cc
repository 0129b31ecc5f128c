#include "shared/rpc/socket.h"

#include <netinet/tcp.h>

#include <cstring>

namespace seamfs::rpc {
namespace {

// Keepalive frees the connections of machines that vanished. Failure detection does not use it.
constexpr int kKeepaliveIdleSeconds = 120;
constexpr int kKeepaliveIntervalSeconds = 20;

std::unexpected<Error> make_system_error(int code) {
  return make_error(code, "{}", std::strerror(code));
}

void set_option(int socket, int level, int name, int value) {
  setsockopt(socket, level, name, &value, sizeof(value));
}

// Accepted sockets inherit the options of their listening socket.
Result<FileDescriptor> open_socket(const Endpoint& endpoint) {
  FileDescriptor descriptor(
      socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return make_system_error(errno);
  // Also on connecting sockets, so that their ephemeral ports do not block a restarting listener.
  set_option(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(descriptor.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  return descriptor;
}

Result<FileDescriptor> bind_and_listen(const HostAndPort& address) {
  asio::io_context context;
  std::error_code error;
  const auto entries = asio::ip::tcp::resolver(context).resolve(
      address.host, std::to_string(address.port), {}, error);
  if (error) return make_error(EHOSTUNREACH, "cannot resolve the host: {}", error.message());
  const Endpoint endpoint = entries.begin()->endpoint();
  auto socket = open_socket(endpoint);
  if (socket && (bind(socket->get(), endpoint.data(), endpoint.size()) != 0 ||
                 listen(socket->get(), SOMAXCONN) != 0)) {
    return make_system_error(errno);
  }
  return socket;
}

}  // namespace

std::string format_endpoint(const Endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return endpoint.address().is_v6() ? fmt::format("[{}]:{}", host, endpoint.port())
                                    : fmt::format("{}:{}", host, endpoint.port());
}

Result<FileDescriptor> open_listening_socket(const std::string& address) {
  const auto parsed = parse_address(address);
  SEAMFS_RETURN_IF_ERROR(parsed);
  auto socket = bind_and_listen(*parsed);
  if (socket) return socket;
  return make_error(socket.error().code, "cannot listen on {}: {}", address,
                    socket.error().message);
}

Result<FileDescriptor> accept_socket(int listening_socket, Endpoint& peer) {
  socklen_t size = peer.capacity();
  FileDescriptor socket(
      accept4(listening_socket, peer.data(), &size, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) return make_system_error(errno);
  return socket;
}

Result<FileDescriptor> start_connecting(const Endpoint& endpoint) {
  auto socket = open_socket(endpoint);
  if (socket && connect(socket->get(), endpoint.data(), endpoint.size()) != 0 &&
      errno != EINPROGRESS) {
    return make_system_error(errno);
  }
  return socket;
}

Status get_connect_status(int socket) {
  int code = 0;
  socklen_t size = sizeof(code);
  if (getsockopt(socket, SOL_SOCKET, SO_ERROR, &code, &size) != 0) code = errno;
  if (code != 0) return make_system_error(code);
  return {};
}

bool is_socket_acknowledged(int socket) {
  constexpr uint32_t kMaxSilenceMs = 1000;
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return false;
  // A single retransmission may follow one lost packet on an idle socket.
  return (info.tcpi_retransmits < 2 && info.tcpi_probes < 2) ||
         info.tcpi_last_ack_recv < kMaxSilenceMs;
}

std::string get_peer_address(int socket) {
  Endpoint peer;
  auto size = static_cast<socklen_t>(peer.capacity());
  return getpeername(socket, peer.data(), &size) == 0 ? format_endpoint(peer) : "";
}

}  // namespace seamfs::rpc
