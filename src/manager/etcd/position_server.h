#pragma once

#include <memory>

#include "manager/etcd/options.h"
#include "manager/etcd/raft_log.h"

namespace seamfs {

// While a member is stopped, its supervisor listens on the member's client address and answers a
// GET of this path with {"term": N, "index": N}. Other requests fail with status 503.
inline constexpr std::string_view kPositionPath = "/seamfs/v1/log-position";

class PositionServer {
 public:
  // Fails with EADDRINUSE if the address is in use. Serves on a thread of its own until it is
  // destroyed.
  static Result<std::unique_ptr<PositionServer>> start(const EtcdOptions& options,
                                                       LogPosition position);
  virtual ~PositionServer() = default;
};

}  // namespace seamfs
