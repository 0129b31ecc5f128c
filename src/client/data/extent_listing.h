#pragma once

#include "client/data/context.h"

namespace seamfs::client {

// Implements DataClient::list_extents(): asks the groups of `range` and merges their lists.
void list_file_extents(Router& router, const RequestScope& scope, const FileLayout& layout,
                       ByteRange range, bool is_coherent, Callback<ExtentListing> callback);

}  // namespace seamfs::client
