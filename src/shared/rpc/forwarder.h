#pragma once

#include "shared/rpc/asio_loop.h"
#include "shared/rpc/socket.h"

namespace seamfs::rpc {

// Connects to `address` and copies bytes between that socket and `client_socket` until either ends.
// The two peers run their own TLS session over them. Runs on the loop's thread.
void forward_socket(AsioLoop& loop, FileDescriptor client_socket, const std::string& address);

}  // namespace seamfs::rpc
