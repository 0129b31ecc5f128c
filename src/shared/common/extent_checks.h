#pragma once

#include "shared/common/buffer.h"
#include "shared/common/result.h"

namespace seamfs {

// Aborts in every build unless `extents` are ascending, disjoint and within `range`. It is for
// lists that this process has built or validated, before it commits them or hands them to a reader.
inline void check_extent_order(InodeId inode, ByteRange range, const ExtentList& extents) {
  for (const Extent& extent : extents) {
    const ByteRange bytes = extent.get_range();
    SEAMFS_CHECK(range.contains(bytes), "inode={} extent=[{}, {}) expected_range=[{}, {})", inode,
                 bytes.begin, bytes.end, range.begin, range.end);
    range.begin = bytes.end;
  }
}

}  // namespace seamfs
