#pragma once

#include "server/fragments/maintenance/holder_delay_table.h"
#include "shared/stripe/fragment_client.h"

namespace seamfs::fragments {

struct FragmentRebuild {
  stripe::StripeAddress address;
  uint64_t epoch = 0;
  stripe::FragmentShape shape;
  std::vector<TargetId> sources;         // Not empty. The first ones are preferred.
  std::vector<uint32_t> source_indexes;  // Of their fragments. If empty, the sources are asked.
};

// Copies or decodes a fragment, and returns its extents as its writer stored them. A data fragment
// is verified against the manifest. `callback` runs after this call has returned.
void rebuild_fragment(Runtime& runtime, stripe::FragmentClient& client,
                      HolderDelayTable& holder_delays, const FragmentRebuild& rebuild,
                      Callback<ExtentList> callback);

}  // namespace seamfs::fragments
