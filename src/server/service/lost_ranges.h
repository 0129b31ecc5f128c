#pragma once

#include "server/store/store.h"
#include "shared/cluster/cluster_map.h"

// R8: where an operator has accepted a loss, a hole may be lost bytes.
namespace seamfs::server {

// Fails with EIO if `extents`, which were read from `range` of `chunk`, leave such a hole.
Status check_read_for_loss(const ClusterMap& map, ChunkId chunk, ByteRange range,
                           const ExtentList& extents);
// Fails with EIO if the group may have such a hole from `offset` on.
Status check_offset_for_loss(const ClusterMap& map, GroupId group, InodeId inode, uint64_t offset);

}  // namespace seamfs::server
