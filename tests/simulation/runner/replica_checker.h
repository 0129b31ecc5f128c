#pragma once

#include "simulation/runner/stripe_checker.h"

namespace seamfs::simulation {

// Fails unless the in-sync members of every group store the same files, sizes and bytes, none
// of them corrupt, and no deleted file. Runs the simulation, and gives repairs and deletions time.
// Also checks that every referenced stripe is complete, except `lost_stripes`.
// With `is_beyond_fault_model`, it may start one scrub to clear findings that retain stripes.
Status check_replicas(SimulatedCluster& cluster, const StripeAddresses& lost_stripes = {},
                      bool is_beyond_fault_model = false);

}  // namespace seamfs::simulation
