#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "shared/rpc/listener.h"

namespace seamfs::rpc {

// The listening sockets of a process. Hands each authenticated connection to the transport that
// listens at the endpoint which the peer has named. Thread-safe.
class ListenerTable {
 public:
  // `loop` runs the handshakes.
  ListenerTable(EventLoop& loop, SSL_CTX& context, Greeting greeting)
      : loop_(loop), context_(context), greeting_(greeting) {}

  // The first endpoint of a HOST:PORT opens its socket. `handle_accept` must not block.
  Status add_endpoint(const std::string& address, Listener::AcceptCallback handle_accept);
  // Its callback does not run afterwards, and connections to it are closed after the handshake.
  void remove_endpoint(const std::string& address);
  // Requires a stopped loop.
  void close_sockets();

 private:
  void dispatch_socket(const std::string& socket_address, AuthenticatedSocket socket);

  EventLoop& loop_;
  SSL_CTX& context_;
  const Greeting greeting_;
  std::mutex mutex_;
  std::map<std::string, std::unique_ptr<Listener>> listeners_;  // By HOST:PORT.
  std::map<std::string, Listener::AcceptCallback> endpoints_;   // By endpoint address.
};

}  // namespace seamfs::rpc
