#pragma once

#include "client/api/blocking_client.h"
#include "tools/copy/stores/store.h"

namespace seamfs::copy {

// Implements SourceFile::list_changes() from the versions of chunks. The token has one watermark
// for each group.
Result<ChangeList> list_cluster_changes(BlockingClient& client, HandleId handle,
                                        const FileLayout& layout, ByteRange range,
                                        const std::string& token, uint64_t unit);

}  // namespace seamfs::copy
