#pragma once

#include "server/fragments/maintenance/stripe_listing.h"

namespace seamfs::fragments {

// Has each holder read its fragment from the disk and return the signature. The result is false if
// a fragment is missing, parity is corrupt, or the signatures are inconsistent. It is EBADMSG if
// data is corrupt. `stripe` has at least one fragment. `callback` runs after this call has
// returned.
void check_parity(stripe::FragmentClient& client, const ListedStripe& stripe, uint64_t epoch,
                  Callback<bool> callback);

}  // namespace seamfs::fragments
