#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

// Selects a cluster in which most stripes may be acknowledged before they are complete.
void draw_writer_loss_options(Random& random, bool has_racks, ClusterOptions& options);

// Clients save interleaved batches while some of their fragments stall. At a random moment all of
// them lose power, together with two servers or a rack, which never return. Fails unless every
// saved byte is read back (S2). Other runs stop at most one server with them, and fail unless
// every referenced stripe has all its fragments some seconds later (S11).
Status check_writer_loss(SimulatedCluster& cluster);

}  // namespace seamfs::simulation
