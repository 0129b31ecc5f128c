#pragma once

#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"

// Decides which unsaved bytes of a suspended session may still be applied (L13).
//
// While any session has writes to reclaim, each stored extent has a stamp beside its writer: the
// newest lease generation of those sessions. The stamps are replicated with the extents, so every
// later primary can tell the bytes that were written after a suspension from older ones.
namespace seamfs::server {

[[nodiscard]] uint64_t compute_write_stamp(const ClusterMap& map);

// Returns the value for Mutation::writers.
constexpr SessionId stamp_writer(SessionId session, uint64_t stamp) {
  return session | stamp << 32;
}
constexpr SessionId get_writer_session(SessionId writer) { return writer & UINT32_MAX; }

// Returns the bytes of `range` that another session has written, or a truncation has cut off, since
// `session` lost the leases of `lease_generation`. Requires Store::prefetch_chunk().
[[nodiscard]] RangeSet find_superseded_ranges(Store& store, const ClusterMap& map,
                                              SessionId session, uint64_t lease_generation,
                                              ChunkId chunk, ByteRange range);

}  // namespace seamfs::server
