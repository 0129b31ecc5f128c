#pragma once

#include <vector>

#include "shared/stripe/fragment_client.h"

namespace seamfs::fragments {

struct FetchedManifest {
  wire::StripeManifest manifest;
  Extent extent;  // As it is stored.
};

// Asks `holders`, of which there is at least one, in turn. `callback` runs after this call has
// returned.
void fetch_manifest(stripe::FragmentClient& client, const stripe::StripeAddress& address,
                    std::vector<TargetId> holders, Callback<FetchedManifest> callback);

}  // namespace seamfs::fragments
