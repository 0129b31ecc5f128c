#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>
#include <deque>

#include "shared/rpc/event_loop.h"
#include "shared/rpc/socket.h"
#include "shared/rpc/ticket_cache.h"
#include "shared/rpc/tls_session.h"

namespace seamfs::rpc {

struct AuthenticatedSocket {
  FileDescriptor socket;
  SessionParameters parameters;
};

// Establishes one connection: name resolution, TCP, TLS and the greetings, within a timeout.
// Keeps itself alive until it has called `done`. Its methods run on the loop's thread.
class Handshake : public std::enable_shared_from_this<Handshake> {
 public:
  Handshake(EventLoop& loop, SSL_CTX& context, Greeting greeting,
            Callback<AuthenticatedSocket> done);

  void start_as_client(const std::string& address, Role expected_role, TicketCache& tickets);
  void start_as_server(FileDescriptor socket);
  // Closes the socket. `done` is not called afterwards.
  void cancel();
  [[nodiscard]] bool has_received_bytes() const {
    return session_ && session_->has_received_bytes();
  }
  // Thread-safe. True once the peer's operating system has accepted the socket.
  [[nodiscard]] bool is_path_working() const { return is_connected_; }

 private:
  void start_timeout();
  void resolve_host(const HostAndPort& address);
  // Fails with `last_error` if no endpoint remains.
  void connect_to_next_endpoint(Error last_error);
  Status watch_socket(Result<FileDescriptor> socket);
  void start_tls();
  void advance_tls();
  void finish(Result<AuthenticatedSocket> result);

  SSL_CTX& context_;
  Greeting greeting_;
  Callback<AuthenticatedSocket> done_;  // Empty once finished or cancelled.
  std::optional<Role> expected_role_;
  std::string address_;
  TicketCache* tickets_ = nullptr;
  uint64_t ticket_generation_ = 0;
  std::atomic<bool> is_connected_ = false;
  std::deque<Endpoint> endpoints_;
  asio::ip::tcp::resolver resolver_;
  asio::steady_timer timeout_;
  DescriptorWatcher socket_;
  std::optional<TlsSession> session_;
};

}  // namespace seamfs::rpc
