#include "server/service/lost_ranges.h"

namespace seamfs::server {

Status check_read_for_loss(const ClusterMap& map, ChunkId chunk, ByteRange range,
                           const ExtentList& extents) {
  for (const Extent& extent : extents) {
    if (extent.offset > range.begin) break;
    range.begin = extent.get_range().end;
  }
  if (range.empty() || range.begin >= map.get_lost_end(chunk.group, chunk.inode)) return {};
  return make_error(EIO, "inode={} offset={} is part of the loss that was accepted in group={}",
                    chunk.inode, range.begin, chunk.group);
}

}  // namespace seamfs::server
