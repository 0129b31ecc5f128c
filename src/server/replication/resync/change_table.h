#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "server/replication/resync/listing.h"

namespace seamfs::replication {

// The regions of a group's files that were changed last. A resync compares them first, after which
// the files' digests usually match. It is only a hint: it is incomplete, and lost at a restart.
class ChangeTable {
 public:
  void record_mutation(const Mutation& mutation);
  // Returns the first key of each region that has changed after `version`. One page of a listing
  // covers a region.
  [[nodiscard]] std::set<ListingKey> list_regions_after(Version version) const;

 private:
  void record_change(InodeId inode, uint64_t region, Version version);

  absl::flat_hash_map<std::pair<InodeId, uint64_t>, Version> versions_;  // Of the last change.
};

}  // namespace seamfs::replication
