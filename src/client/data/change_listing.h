#pragma once

#include "client/data/context.h"

namespace seamfs::client {

// Implements DataClient::list_changes().
void list_group_changes(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
                        GroupId group, ByteRange range, Version version,
                        Callback<wire::ExtentListReply> callback);

}  // namespace seamfs::client
