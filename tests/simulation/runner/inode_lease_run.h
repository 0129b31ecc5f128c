#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// Clients change and read the names, owners, times and link counts of a few inodes, while their
// contact with the managers fails. Fails if a call misses a change that had completed, or that a
// completed call had seen, before it started (M11).
Status check_inode_leases(SimulatedCluster& cluster);

}  // namespace seamfs::simulation
