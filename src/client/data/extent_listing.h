#pragma once

#include "client/data/context.h"

namespace seamfs::client {

// Implements DataClient::list_extents(): asks the groups of `range` and merges their lists.
void list_file_extents(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
                       ByteRange range, ListingOptions options, Callback<ExtentListing> callback);

}  // namespace seamfs::client
