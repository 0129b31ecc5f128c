#pragma once

#include <string>
#include <vector>

#include "common/types.h"

namespace seamfs {

struct ServerOptions {
  ServerId id = 0;
  std::string listen_address;
  std::string advertised_address;
  std::string host;  // The failure domain.
  std::vector<std::string> manager_addresses;
  // Above this many bytes of flushes and read replies in progress, clients are not read from.
  uint64_t max_pending_bytes = 256 * kMiB;
};

}  // namespace seamfs
