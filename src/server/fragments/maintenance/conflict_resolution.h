#pragma once

#include "server/fragments/fragment_context.h"
#include "server/fragments/maintenance/reference_client.h"

namespace seamfs::fragments {

// True for a write-once or sealed file.
bool has_immutable_bytes(const ClusterMap& map, InodeId inode);

// A modified client can store a second fragment of its own stripe with other bytes, another shape
// or another manifest (M14). This compares the fragments of `stripe`, which has at least one. If
// they conflict, it closes the stripe under each manifest and rewrites the live bytes, which it
// reads from the holders that the references name. The result is then true, and the caller may
// delete the stripe. `callback` runs after this call has returned.
void resolve_conflicts(const FragmentContext& context, stripe::FragmentClient& client,
                       ReferenceClient& references, ListedStripe stripe, uint64_t epoch,
                       Callback<bool> callback);

// True if an index occurs more than once.
bool has_duplicate_fragments(const ListedStripe& stripe);

}  // namespace seamfs::fragments
