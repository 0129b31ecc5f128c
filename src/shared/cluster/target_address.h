#pragma once

#include <string>

#include "shared/common/address.h"
#include "shared/common/types.h"
#include "shared/protocol/map.pb.h"

namespace seamfs {

// Returns the address for Network::connect(). Each target is an endpoint of its server's socket.
inline std::string get_target_address(const wire::Target& target) {
  return make_endpoint_address(target.address(), get_disk_index(target.id()));
}

}  // namespace seamfs
