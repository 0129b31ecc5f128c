#pragma once

#include "server/replication/resync/listing.h"

namespace seamfs::replication {

// Returns the chunks and the end of a page. A digest covers the written ranges, their writers and
// the stripes that they refer to, however the store has divided them into extents. Unless
// `references` is null, it receives the references of each chunk.
wire::DigestPage read_digest_page(Store& store, const ClusterMap& map, GroupId group,
                                  ListingKey begin,
                                  std::map<ListingKey, ChunkData>* references = nullptr);

// Returns the chunks below `end` that differ and that no write has changed since `older` was read.
// Requires that no truncate lies between the two pages.
std::vector<ListingKey> list_differing_chunks(const wire::DigestPage& older,
                                              const wire::DigestPage& newer, ListingKey end);

}  // namespace seamfs::replication
