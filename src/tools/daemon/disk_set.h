#pragma once

#include <memory>
#include <vector>

#include "server/service/disk.h"
#include "shared/rpc/transport.h"
#include "tools/daemon/node_config.h"

namespace seamfs {

// The stores and executors of a server's data directories.
class DiskSet {
 public:
  // Opens the directories in parallel. One that fails or hangs does not affect the others.
  static Result<std::unique_ptr<DiskSet>> open(const ServerConfig& config, Transport& transport);
  ~DiskSet() { stop(); }

  [[nodiscard]] const std::vector<Disk>& get_disks() const { return disks_; }
  // Stops the executors. Must precede Transport::stop() of their parent.
  void stop();

 private:
  std::vector<std::shared_ptr<Transport>> executors_;
  std::vector<std::unique_ptr<Store>> stores_;
  std::vector<Disk> disks_;
};

}  // namespace seamfs
