#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "shared/rpc/connection.h"
#include "shared/rpc/listener.h"

namespace seamfs::rpc {

// The listening sockets of a process. Hands each authenticated socket, and each channel of a shared
// socket, to the transport that listens at the endpoint which the peer has named. Thread-safe.
class ListenerTable {
 public:
  // The callbacks must not block.
  struct Receiver {
    Listener::AcceptCallback accept_socket;
    // Returns the loop for a shared socket that no other transport can use.
    std::function<EventLoop&(const SessionParameters&)> select_loop;
    std::function<std::shared_ptr<Channel>(const std::shared_ptr<Connection>&, uint32_t number)>
        accept_channel;
  };

  // `loop` runs the handshakes.
  ListenerTable(AsioLoop& loop, SSL_CTX& context, Greeting greeting)
      : loop_(loop), context_(context), greeting_(std::move(greeting)) {}

  // Announces a transport that will listen. With several, shared sockets get threads of their own,
  // because any transport may block on its disk. Each traffic class has as many as the transports
  // have together, and at most one for each core.
  void add_child(unsigned data_thread_count);
  // The first endpoint of a HOST:PORT opens its socket.
  Status add_endpoint(const std::string& address, Receiver receiver);
  // Its callbacks do not run afterwards, and connections to it are closed after the handshake.
  void remove_endpoint(const std::string& address);
  void set_forwarding_policy(ForwardingPolicy policy);
  // Requires a stopped loop. Joins the threads of the shared and forwarded sockets.
  void close_sockets();

 private:
  struct SharedLoops {
    std::vector<std::unique_ptr<EventLoop>> loops;
    size_t socket_count = 0;  // For the round robin once all loops run.
  };

  void dispatch_socket(const std::string& socket_address, AuthenticatedSocket socket);
  // These require `mutex_`. The second returns null if nothing listens.
  void start_forwarding(AuthenticatedSocket socket);
  EventLoop* select_shared_loop(const SessionParameters& parameters);
  std::shared_ptr<Channel> dispatch_channel(const std::string& socket_address,
                                            const std::shared_ptr<Connection>& connection,
                                            uint32_t number, uint8_t endpoint_index);

  AsioLoop& loop_;
  SSL_CTX& context_;
  const Greeting greeting_;
  std::mutex mutex_;
  std::map<std::string, std::unique_ptr<Listener>> listeners_;  // By HOST:PORT.
  std::map<std::string, Receiver> endpoints_;                   // By endpoint address.
  ForwardingPolicy forwarding_policy_;
  std::unique_ptr<AsioLoop> forwarding_loop_;
  size_t child_count_ = 0;
  size_t child_thread_count_ = 0;
  // Requests have their own, so that no commit waits for a thread that receives fragments (S8).
  std::map<TrafficClass, SharedLoops> shared_loops_;
};

}  // namespace seamfs::rpc
