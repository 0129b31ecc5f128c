#pragma once

#include <deque>

#include "shared/rpc/asio_loop.h"
#include "shared/rpc/socket.h"

namespace seamfs::rpc {

// Resolves a host name and tries each of its addresses. Keeps itself alive until it has called
// `done`, and has no timeout. Its methods run on the loop's thread.
class TcpConnector : public std::enable_shared_from_this<TcpConnector> {
 public:
  TcpConnector(AsioLoop& loop, Callback<FileDescriptor> done)
      : done_(std::move(done)), resolver_(loop.get_context()), socket_(loop.get_context()) {}

  void start(const std::string& address);
  // Closes the socket. `done` is not called afterwards.
  void cancel();

 private:
  void resolve_host(const HostAndPort& address);
  // Fails with `last_error` if no endpoint remains.
  void connect_to_next_endpoint(Error last_error);
  void finish(Result<FileDescriptor> result);

  Callback<FileDescriptor> done_;  // Empty once finished or cancelled.
  std::deque<Endpoint> endpoints_;
  asio::ip::tcp::resolver resolver_;
  DescriptorWatcher socket_;
};

// Makes `watcher` own `socket`, in place of its current one.
Status watch_socket(DescriptorWatcher& watcher, Result<FileDescriptor> socket);

}  // namespace seamfs::rpc
