#include "shared/rpc/listener_table.h"

#include "shared/common/address.h"
#include "shared/common/process.h"

namespace seamfs::rpc {

Status ListenerTable::add_endpoint(const std::string& address,
                                   Listener::AcceptCallback handle_accept) {
  const std::string socket_address = split_endpoint_address(address).socket_address;
  const std::lock_guard lock(mutex_);
  if (endpoints_.contains(address)) {
    return make_error(EADDRINUSE, "cannot listen on {}: this process already does", address);
  }
  if (!listeners_.contains(socket_address)) {
    raise_descriptor_limit();  // A server has a connection for each client.
    auto socket = open_listening_socket(socket_address);
    SEAMFS_RETURN_IF_ERROR(socket);
    listeners_[socket_address] = std::make_unique<Listener>(
        loop_, context_, greeting_, std::move(*socket),
        std::bind_front(&ListenerTable::dispatch_socket, this, socket_address));
  }
  endpoints_[address] = std::move(handle_accept);
  return {};
}

void ListenerTable::remove_endpoint(const std::string& address) {
  const std::lock_guard lock(mutex_);
  endpoints_.erase(address);
}

void ListenerTable::close_sockets() {
  const std::lock_guard lock(mutex_);
  listeners_.clear();
}

void ListenerTable::dispatch_socket(const std::string& socket_address, AuthenticatedSocket socket) {
  const std::lock_guard lock(mutex_);
  const auto endpoint =
      endpoints_.find(make_endpoint_address(socket_address, socket.parameters.endpoint_index));
  if (endpoint != endpoints_.end()) endpoint->second(std::move(socket));
}

}  // namespace seamfs::rpc
