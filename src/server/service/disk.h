#pragma once

#include <functional>
#include <string>

#include "server/store/store.h"
#include "shared/common/disk_id.h"
#include "shared/common/runtime.h"
#include "shared/protocol/network.h"

namespace seamfs {

// What one target runs on. Its runtime and network, together its executor, serve nothing else.
struct TargetResources {
  Runtime& runtime;
  Network& network;
  Store& store;  // Not open yet.
  // Called under the lock of `runtime`. Closes the connections of `network`; no task of `runtime`
  // runs after the current one.
  std::function<void()> halt_executor;
  // Called once the store is open, because opening may renew the ID.
  std::function<Result<DiskId>()> read_disk_id;
};

// One data directory of a server.
struct Disk {
  std::string directory;
  uint32_t index = 0;                 // Valid only with `resources`.
  Result<TargetResources> resources;  // Or why the directory cannot be used.
};

}  // namespace seamfs
