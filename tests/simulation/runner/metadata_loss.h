#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// The metadata faults of `--mode beyond`, on a new cluster. Between rounds of file operations and
// membership changes, the store becomes blank or old, or returns. Meanwhile managers and servers
// restart, some late or on blank disks first. An operator runs `seamfs recover`. Every saved file
// must then be whole, under its name or in lost+found, and no identifier may be reused (M5).
Status check_metadata_loss(SimulatedCluster& cluster);

}  // namespace seamfs::simulation
