#pragma once

#include <asio/ip/tcp.hpp>
#include <string>

#include "shared/common/address.h"
#include "shared/common/file_descriptor.h"
#include "shared/common/result.h"

// Every socket is non-blocking and closed on exec.

namespace seamfs::rpc {

using Endpoint = asio::ip::tcp::endpoint;

std::string format_endpoint(const Endpoint& endpoint);

// Blocks while it resolves a host name.
Result<FileDescriptor> open_listening_socket(const std::string& address);
// Fails with EAGAIN if no connection is pending.
Result<FileDescriptor> accept_socket(int listening_socket, Endpoint& peer);

// The socket becomes writable when the attempt ends, and get_connect_status() has its result.
Result<FileDescriptor> start_connecting(const Endpoint& endpoint);
Status get_connect_status(int socket);
// False if TCP has been retransmitting for a second or more without any acknowledgement.
bool is_socket_acknowledged(int socket);
// Returns HOST:PORT, or an empty string if the socket is no longer connected.
std::string get_peer_address(int socket);

}  // namespace seamfs::rpc
