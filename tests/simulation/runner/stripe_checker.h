#pragma once

#include <map>
#include <set>

#include "shared/common/range_set.h"
#include "shared/stripe/stripe_format.h"
#include "simulation/cluster/simulated_cluster.h"

namespace seamfs::simulation {

inline constexpr std::string_view kUnreferencedStripeMessage =
    "an unreferenced stripe is still stored";

struct StoredFragment {
  TargetId holder = 0;
  stripe::FragmentShape shape;
  Result<ChunkData> data;
};
using StripeAddresses = std::set<stripe::StripeAddress>;
using ReferencedRanges = std::map<stripe::StripeAddress, RangeSet>;
using StoredStripes = std::map<stripe::StripeAddress, std::vector<StoredFragment>>;

// Reads all fragments from the stores of the running targets.
StoredStripes read_stored_stripes(SimulatedCluster& cluster);

// Returns the fragments in `store`, whose runtime lock the caller holds.
std::map<stripe::StripeAddress, stripe::FragmentShape> list_stored_fragments(Store& store);

// The same for the stripes to which its copy of `group` refers.
StripeAddresses list_referenced_stripes(Store& store, GroupId group);
// Also returns the ranges of the file that refer to each stripe.
ReferencedRanges list_referenced_ranges(Store& store, GroupId group);

// True if a stripe lacks a fragment, and duplicates leave no server without one of its others.
bool has_stripe_without_free_server(SimulatedCluster& cluster);

// Checks that each stripe has all its fragments, with correct parity, on members of its set in
// distinct failure domains, unless it is in `lost_stripes`, and that all other stripes are
// collected.
Status check_stripes(SimulatedCluster& cluster, const StripeAddresses& addresses,
                     const StripeAddresses& lost_stripes = {});

}  // namespace seamfs::simulation
