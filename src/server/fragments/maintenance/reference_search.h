#pragma once

#include "server/fragments/maintenance/reference_client.h"

namespace seamfs::fragments {

// As ReferenceClient::close_stripe(), for a stripe whose manifests are all corrupt. It asks all
// groups about the whole file, which takes a few requests for each chunk. The result has no layout
// and no total size, and only some of the references.
void search_references(stripe::FragmentClient& client, const ClusterMap& map,
                       const ListedStripe& stripe, Callback<LiveExtents> callback);

}  // namespace seamfs::fragments
