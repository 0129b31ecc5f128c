#pragma once

#include "server/replication/finding_list.h"
#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"

// Where an operator has accepted a loss (R8) or replicas differ (D5), a hole may be lost bytes, and
// a byte may be outdated.
namespace seamfs::server {

// Fails with EIO if `extents`, which were read from `range` of `chunk`, leave such a hole.
Status check_read_for_loss(const ClusterMap& map, const replication::FindingList& findings,
                           ChunkId chunk, ByteRange range, const ExtentList& extents);
// Fails with EIO if a lost write may have replaced any of `data`.
Status check_read_for_stale_bytes(const ClusterMap& map, ChunkId chunk, const ChunkData& data);

}  // namespace seamfs::server
