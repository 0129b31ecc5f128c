#pragma once

#include <memory>

#include "manager/etcd/options.h"
#include "shared/common/result.h"

namespace seamfs {

// Keeps the local etcd member running, on a thread of its own (M2). The member is a child
// process that survives a crash of this process and is adopted by the next supervisor.
class EtcdSupervisor {
 public:
  // Returns at once. Fails if the options are invalid or the executable is missing.
  static Result<std::unique_ptr<EtcdSupervisor>> start(const EtcdOptions& options);

  // Stops the member and removes its pid file.
  virtual ~EtcdSupervisor() = default;

  // For the next few seconds, lets a blank local member vote if all members are present and fewer
  // than a quorum have data. That accepts the loss of what only the blank members had. Thread-safe.
  virtual void force_quorum() = 0;
};

}  // namespace seamfs
