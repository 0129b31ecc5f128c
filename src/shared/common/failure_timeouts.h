#pragma once

#include <algorithm>

#include "shared/common/types.h"

namespace seamfs {

// Decides when a server or disk that merely stalls counts as failed or slow. A process that has
// exited is detected at once in any case, because its connections are closed and refused.
struct FailureTimeouts {
  // Raises each shorter timeout. A stall then delays calls for this long, but starts no failover.
  Duration min_timeout{};
  bool demotes_slow_servers = true;

  [[nodiscard]] constexpr Duration extend(Duration timeout) const {
    return std::max(timeout, min_timeout);
  }
};

}  // namespace seamfs
