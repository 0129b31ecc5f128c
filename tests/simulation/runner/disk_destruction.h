#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// The last phase of `--mode beyond`. Saves records in a new file through the client
// `client_index`, replaces any number of disks for good by blank ones or old copies, and accepts
// the loss. Checks P9: a record that a remaining disk holds is read back, any other is read back
// or fails with EIO, and writes work again. Requires full replication and no other faults.
Status check_disk_destruction(SimulatedCluster& cluster, size_t client_index);

}  // namespace seamfs::simulation
