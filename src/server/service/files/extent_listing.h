#pragma once

#include "server/store/store.h"
#include "shared/protocol/data.pb.h"

namespace seamfs::server {

// Both include uncommitted mutations.

// Lists one group's written ranges of a file, with bounded work.
wire::ExtentListReply list_extents(Store& store, GroupId group, InodeId inode,
                                   const wire::ExtentListRequest& request);

// Returns the lowest unwritten offset of `range`, which lies in `chunk`.
std::optional<uint64_t> find_first_hole(Store& store, ChunkId chunk, ByteRange range);

}  // namespace seamfs::server
