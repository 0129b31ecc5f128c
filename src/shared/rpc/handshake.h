#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>

#include "shared/rpc/tcp_connector.h"
#include "shared/rpc/ticket_cache.h"
#include "shared/rpc/tls_session.h"

namespace seamfs::rpc {

struct AuthenticatedSocket {
  FileDescriptor socket;
  SessionParameters parameters;
};

// Establishes one connection: TCP, TLS and the greetings, within a timeout. Keeps itself alive
// until it has called `done`. Its methods run on the loop's thread.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(AsioLoop& loop, SSL_CTX& context, Greeting greeting,
            Callback<AuthenticatedSocket> done);

  // With a `relay`, a first TLS session asks that to forward the socket, and a second follows.
  void start_as_client(const Peer& destination, const std::optional<Peer>& relay,
                       TicketCache& tickets);
  void start_as_server(FileDescriptor socket);
  // Closes the socket. `done` is not called afterwards.
  void cancel();
  [[nodiscard]] bool has_received_bytes() const {
    return session_ && session_->has_received_bytes();
  }
  // Thread-safe. True once the first peer's operating system has accepted the socket.
  [[nodiscard]] bool is_path_working() const { return is_connected_; }

 private:
  void start_timeout();
  void adopt_socket(Result<FileDescriptor> socket);
  void start_tls();
  void advance_tls();
  void finish(Result<AuthenticatedSocket> result);

  AsioLoop& loop_;
  SSL_CTX& context_;
  Greeting greeting_;
  Callback<AuthenticatedSocket> done_;  // Empty once finished or cancelled.
  std::deque<Peer> peers_;              // Those that the connecting side has yet to greet.
  TicketCache* tickets_ = nullptr;
  uint64_t ticket_generation_ = 0;
  std::weak_ptr<TcpConnector> connector_;
  std::atomic<bool> is_connected_ = false;
  asio::steady_timer timeout_;
  DescriptorWatcher socket_;
  std::optional<TlsSession> session_;
};

}  // namespace seamfs::rpc
