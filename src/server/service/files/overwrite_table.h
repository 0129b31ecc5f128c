#pragma once

#include <map>

#include "shared/cluster/file_layout.h"
#include "shared/common/range_set.h"
#include "shared/protocol/map.pb.h"

namespace seamfs::server {

// The bytes that clients have overwritten or truncated under this primary, while a missing disk of
// the group may refer to older stripes. No history needs a stripe's copy of those bytes (S5).
// An omission only retains a stripe, so the table is bounded and not persistent.
class OverwriteTable {
 public:
  void record_range(const wire::Group& group, const FileLayout& layout, ByteRange range);
  // Returns some or all of the recorded parts of `window`, ascending.
  [[nodiscard]] std::vector<ByteRange> list_ranges(InodeId inode, ByteRange window) const;

 private:
  std::map<InodeId, RangeSet> ranges_by_inode_;
  size_t range_count_ = 0;
};

}  // namespace seamfs::server
