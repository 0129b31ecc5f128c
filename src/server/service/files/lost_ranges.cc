#include "server/service/files/lost_ranges.h"

#include "server/service/leases/lease_reclaim.h"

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

Status check_read_for_stale_bytes(const ClusterMap& map, ChunkId chunk, const ChunkData& data) {
  const SessionId last_stale_session =
      map.get_unsalvaged_loss(chunk.group, chunk.inode).last_stale_session();
  for (size_t index = 0; last_stale_session != 0 && index < data.extents.size(); ++index) {
    const uint64_t offset = data.extents[index].offset;
    if (get_writer_session(data.writers[index]) <= last_stale_session &&
        offset < map.get_lost_end(chunk.group, chunk.inode)) {
      return make_error(EIO,
                        "inode={} offset={} may be outdated after the loss that was accepted in "
                        "group={}; `seamfs salvage` makes it readable",
                        chunk.inode, offset, chunk.group);
    }
  }
  return {};
}

}  // namespace seamfs::server
