#pragma once

#include "server/fragments/maintenance/stripe_listing.h"

namespace seamfs::fragments {

// Has each holder read its fragment from the disk and return the signature. The result is false if
// a fragment is missing or corrupt, or the signatures are inconsistent. `stripe` has at least one
// fragment. `callback` runs after this call has returned.
void check_parity(stripe::FragmentClient& client, const ListedStripe& stripe, uint64_t epoch,
                  Callback<bool> callback);

}  // namespace seamfs::fragments
