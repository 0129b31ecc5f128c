#include "server/service/lost_ranges.h"

namespace seamfs::server {

Status check_read_for_loss(const ClusterMap& map, ChunkId chunk, ByteRange range,
                           const ExtentList& extents) {
  for (const Extent& extent : extents) {
    if (extent.offset > range.begin) break;
    range.begin = extent.get_range().end;
  }
  return range.empty() ? Status()
                       : check_offset_for_loss(map, chunk.group, chunk.inode, range.begin);
}

Status check_offset_for_loss(const ClusterMap& map, GroupId group, InodeId inode, uint64_t offset) {
  if (offset >= map.get_lost_end(group, inode)) return {};
  return make_error(EIO, "inode={} offset={} is part of the loss that was accepted in group={}",
                    inode, offset, group);
}

}  // namespace seamfs::server
