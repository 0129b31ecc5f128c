#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/replication/finding_list.h"
#include "server/service/request.h"
#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"
#include "shared/protocol/stripe.pb.h"

// The checks that keep the saved bytes of write-once files (M14).
namespace seamfs::server {

// A query of the store. Returns the written parts of `range`, which is in one chunk.
RangeSet list_stored_ranges(Store& store, GroupId group, InodeId inode, ByteRange range);

// Fails with EPERM if `flush` refers to a stripe of another session.
Status check_own_stripes(const Request& flush);

// Fails with EIO if `flush` may write over saved bytes that an accepted loss has turned into holes,
// and no operator has salvaged the file since (R8).
Status check_no_unsalvaged_loss(const ClusterMap& map, const Request& flush);

// Leaves in flush.extents the parts that lie in holes or in the header, and moves the others to
// flush.repeated_extents. Bytes that a replica was found to lack are no hole. Requires the index
// rows that list_stored_ranges() reads for the extents.
void separate_repeated_extents(Store& store, const ClusterMap& map,
                               const replication::FindingList& findings, Request& flush);

// A holder never replaces a fragment, but another member could be given a copy with other bytes. So
// only the live session that a stripe's ID names may store its fragments. That also applies to all
// files of a restricted certificate, whose forged ID could close another session's stripes (M16).
class StripeWriterVerifier {
 public:
  // `request` is a client's put with a verified layout. Fails with EPERM.
  Status verify_put(uint64_t key, const ClusterMap& map, const wire::FragmentRequest& request,
                    bool is_restricted);

 private:
  uint64_t key_ = 0;
  absl::flat_hash_map<std::pair<SessionId, Revision>, uint64_t> signatures_;  // With key_.
};

}  // namespace seamfs::server
