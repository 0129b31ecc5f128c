#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// Fails unless the in-sync members of every group store the same files, sizes and bytes, none
// of them corrupt, and no deleted file. Runs the simulation, and gives repairs and deletions time.
Status check_replicas(SimulatedCluster& cluster);

}  // namespace seamfs::simulation
