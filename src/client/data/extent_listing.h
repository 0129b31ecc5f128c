#pragma once

#include "client/data/context.h"

namespace seamfs::client {

// Implements DataClient::list_extents(): asks the groups of `range` and merges their lists.
// `base_revision` is as in wire::ExtentListRequest.
void list_file_extents(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
                       ByteRange range, bool is_coherent, Callback<ExtentListing> callback,
                       Revision base_revision = 0);

}  // namespace seamfs::client
