#pragma once

#include "shared/cluster/file_layout.h"
#include "shared/common/strided_range.h"
#include "shared/protocol/data.pb.h"

namespace seamfs::client {

// The RequestRouter sets the ID and the lease epoch of these requests.

// For a request without a response.
wire::DataRequest make_request(GroupId group, InodeId inode);
wire::DataRequest make_request(GroupId group, const FileLayout& layout);

// `piece` is in one chunk.
wire::DataRequest make_read_request(const FileLayout& layout, ByteRange piece,
                                    wire::ReadRequest::Mode mode);

// Asks for a write lease. The request is speculative unless the caller sets `needed`.
wire::DataRequest make_lease_request(const FileLayout& layout, GroupId group,
                                     const StridedRange& pattern);

}  // namespace seamfs::client
