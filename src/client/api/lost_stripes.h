#pragma once

#include "client/api/blocking_client.h"

// The index of a file also lists the extents whose stripes are lost.

namespace seamfs {

// True if `lost` names `inode`, or counts stripes of files that it does not name.
bool may_include_file(const wire::LostStripes& lost, InodeId inode);

// Returns true if the loss of stripes was accepted that may belong to `inode`, so that only reading
// the file shows which bytes remain. Fails with EIO while such a loss awaits the operator.
Result<bool> check_lost_stripes(BlockingClient& client, InodeId inode);

// Reads `range`, and returns false if that fails with EIO.
Result<bool> is_range_readable(BlockingClient& client, HandleId handle, ByteRange range);

}  // namespace seamfs
