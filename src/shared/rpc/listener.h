#pragma once

#include <list>

#include "shared/rpc/handshake.h"

namespace seamfs::rpc {

// Accepts and authenticates connections on the loop's thread, and logs those that it refuses.
// The loop must be stopped before the listener is destroyed.
class Listener {
 public:
  using AcceptCallback = std::function<void(AuthenticatedSocket)>;

  Listener(AsioLoop& loop, SSL_CTX& context, Greeting greeting, FileDescriptor socket,
           AcceptCallback handle_accept);

 private:
  struct PendingHandshake {
    std::chrono::steady_clock::time_point start_time;
    std::weak_ptr<Handshake> handshake;  // Alive until it calls its callback.
  };

  void accept_connections();
  void cancel_overdue_handshake();
  void start_handshake(FileDescriptor socket, std::string peer_address);
  void log_warning(const std::string& message);

  AsioLoop& loop_;
  SSL_CTX& context_;
  Greeting greeting_;
  AcceptCallback handle_accept_;
  DescriptorWatcher socket_;
  asio::steady_timer retry_timer_;
  std::list<PendingHandshake> handshakes_;  // Oldest first.
  std::chrono::steady_clock::time_point next_warning_time_;
};

}  // namespace seamfs::rpc
