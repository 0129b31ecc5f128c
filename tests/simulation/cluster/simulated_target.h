#pragma once

#include "server/service/disk.h"
#include "simulation/disk/simulated_disk.h"
#include "simulation/runtime/simulation.h"

namespace seamfs::simulation {

// The executor and the store of one disk, for one process of its server.
struct SimulatedTarget {
  SimulatedTarget(SimulatedNode& server_node, SimulatedDisk& simulated_disk)
      : disk(simulated_disk),
        node(server_node.add_child()),
        store(disk.create_store(node.get_runtime())) {}

  [[nodiscard]] Disk describe_disk(uint32_t index) const {
    return {fmt::format("disk-{}", index), index,
            TargetResources{node.get_runtime(), node.get_network(), *store,
                            [&executor = node] { executor.crash(); },
                            [&device = disk] { return device.get_disk_id(); }}};
  }

  SimulatedDisk& disk;
  SimulatedNode& node;
  std::unique_ptr<Store> store;
};

}  // namespace seamfs::simulation
