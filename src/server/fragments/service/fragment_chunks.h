#pragma once

#include <optional>

#include "server/store/store.h"
#include "shared/stripe/stripe_format.h"

// A fragment is one chunk of its set's reserved group. Its chunk version holds its shape, so that a
// listing needs only the index.

namespace seamfs::fragments {

inline ChunkId get_fragment_chunk(const stripe::StripeAddress& address) {
  return {kFirstFragmentGroup + address.set, address.inode, address.stripe};
}

// Fails with EINVAL unless the request names a stripe that the store can hold.
Result<stripe::StripeAddress> decode_address(const wire::FragmentRequest& request);

// Returns nothing for the version of a chunk that does not exist.
std::optional<stripe::FragmentShape> get_fragment_shape(Version version);

// `fragment` is a whole chunk. Returns false if its bytes do not match the checksums of its
// manifest, or for parity those of its extents. Parity that is computed from it cannot be verified.
bool verify_fragment_bytes(const ChunkData& fragment);

// `epoch` is the set's, and becomes the epoch of the chunk's version.
Mutation make_fragment_mutation(const stripe::StripeAddress& address, uint64_t epoch,
                                stripe::FragmentShape shape, ExtentList extents);

}  // namespace seamfs::fragments
