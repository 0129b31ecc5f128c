#pragma once

#include <optional>

#include "server/replication/resync/listing.h"

namespace seamfs::replication {

// What the index has about one chunk.
struct IndexedBytes {
  std::vector<WrittenRange> written_ranges;  // Only the first ones, if `references` is absent.
  std::optional<ExtentList> references;      // Absent for a chunk with very many extents.
};

// Returns the chunks and the end of a page. A digest covers the written ranges, their writers and
// the stripes that they refer to, however the store has divided them into extents. Unless
// `details` is null, it receives an entry for each chunk.
wire::DigestPage read_digest_page(Store& store, const ClusterMap& map, GroupId group,
                                  ListingKey begin,
                                  std::map<ListingKey, IndexedBytes>* details = nullptr);

struct PageComparison {
  std::vector<ListingKey> differing_keys;   // Includes the chunks with unverified bytes.
  std::vector<ListingKey> uncompared_keys;  // Written since `older` was read, or without a digest.
};

// Compares the chunks below `end`. Requires that no truncate lies between the two pages.
PageComparison compare_digest_pages(const wire::DigestPage& older, const wire::DigestPage& newer,
                                    ListingKey end);

}  // namespace seamfs::replication
