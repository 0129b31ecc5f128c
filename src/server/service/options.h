#pragma once

#include <string>
#include <vector>

#include "server/fragments/maintenance/collection_options.h"
#include "server/replication/tail_limits.h"
#include "shared/common/failure_timeouts.h"
#include "shared/common/types.h"

namespace seamfs {

struct ServerOptions {
  ServerId id = 0;
  std::string listen_address;
  std::string advertised_address;
  std::string host;  // The failure domain.
  std::vector<std::string> manager_addresses;
  // Above this many bytes of queued requests and uncommitted flushes, a target does not read from
  // its clients. Read replies in progress have a budget of the same size.
  uint64_t max_pending_bytes = 256 * kMiB;
  // Also the period of the server's timeout checks.
  Duration heartbeat_interval = std::chrono::milliseconds(500);
  // A session that owes a callback receipt or a lease report for this long is reported (L5).
  Duration callback_timeout = std::chrono::seconds(10);
  FailureTimeouts failure_timeouts;
  TailLimits tail_limits;
  // The smallest batch of flushes that becomes a stripe (S12). 0: derived from the set's minimum.
  uint64_t min_combined_bytes = 0;
  CollectionOptions collection;
};

}  // namespace seamfs
