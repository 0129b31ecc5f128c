#pragma once

#include <map>
#include <set>

#include "shared/stripe/stripe_format.h"
#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

struct StoredFragment {
  TargetId holder = 0;
  stripe::FragmentShape shape;
  Result<ChunkData> data;
};
using StripeAddresses = std::set<stripe::StripeAddress>;
using StoredStripes = std::map<stripe::StripeAddress, std::vector<StoredFragment>>;

// Reads all fragments from the stores of the running targets.
StoredStripes read_stored_stripes(SimulatedCluster& cluster);

// Checks that each stripe has all its fragments, with correct parity, on members of its set in
// distinct failure domains, unless it is in `lost_stripes`, and that all other stripes are
// collected.
Status check_stripes(SimulatedCluster& cluster, const StripeAddresses& addresses,
                     const StripeAddresses& lost_stripes = {});

}  // namespace seamfs::simulation
