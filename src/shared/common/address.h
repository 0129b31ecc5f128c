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

}  // namespace seamfs
