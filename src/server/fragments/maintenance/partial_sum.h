#pragma once

#include "server/fragments/fragment_context.h"
#include "shared/stripe/fragment_client.h"

// Decoding in partial sums: the holders of a stripe form a chain, and each adds a multiple of its
// fragment to the sum that it passes on. Every link of the chain thus carries one fragment, whereas
// the destination's would carry all. See journal/decisions/repair-in-partial-sums.md.

namespace seamfs::fragments {

struct PartialSum {
  ExtentList extents;
  // For each holder that has answered a request: how long that took, with the rest of the chain.
  std::vector<Duration> elapsed_times;
};

// Sends `request`, a Sum, to the holder of its first term. The result has exactly `byte_count`
// bytes. `callback` runs after this call has returned.
void request_sum(Runtime& runtime, stripe::FragmentClient& client, wire::FragmentRequest request,
                 Callback<PartialSum> callback);

// Executes a Sum. `callback` runs after this call has returned, unless the result is an error.
// `handle_corruption` runs if the local fragment fails verify_fragment_bytes().
Status start_sum(const FragmentContext& context, stripe::FragmentClient& client,
                 const wire::FragmentRequest& request,
                 std::function<void(ChunkId)> handle_corruption, Callback<PartialSum> callback);

}  // namespace seamfs::fragments
