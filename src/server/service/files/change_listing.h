#pragma once

#include "server/store/store.h"
#include "shared/protocol/data.pb.h"

namespace seamfs::server {

// Answers a request with `changed_since`, with bounded work. The result includes uncommitted
// mutations, and lacks the watermark.
wire::ExtentListReply list_changes(Store& store, GroupId group, InodeId inode,
                                   const wire::ExtentListRequest& request);

}  // namespace seamfs::server
