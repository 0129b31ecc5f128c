#pragma once

#include <string>
#include <string_view>

#include "shared/common/result.h"

namespace seamfs {

struct HostAndPort {
  std::string host;
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port". Fails with EINVAL.
Result<HostAndPort> parse_address(std::string_view address);

// Several endpoints of one process share a listening socket. Endpoint N has the address
// "HOST:PORT/N", and endpoint 0 has "HOST:PORT".
struct EndpointAddress {
  std::string socket_address;
  uint8_t endpoint_index = 0;
};

std::string make_endpoint_address(const std::string& socket_address, uint8_t endpoint_index);
// An invalid suffix stays in `socket_address`, where parse_address() refuses it.
EndpointAddress split_endpoint_address(std::string_view address);

}  // namespace seamfs
