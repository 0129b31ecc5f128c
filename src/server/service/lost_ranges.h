#pragma once

#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"

// R8: where an operator has accepted a loss, a hole may be lost bytes.
namespace seamfs::server {

// Fails with EIO if `extents`, which were read from `range` of `chunk`, leave such a hole.
Status check_read_for_loss(const ClusterMap& map, ChunkId chunk, ByteRange range,
                           const ExtentList& extents);

}  // namespace seamfs::server
