#include "server/service/files/lost_ranges.h"

#include "server/service/leases/lease_reclaim.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {

namespace {

Status check_hole(const ClusterMap& map, const replication::FindingList& findings, ChunkId chunk,
                  ByteRange hole) {
  if (hole.empty()) return {};
  if (hole.begin < map.get_lost_end(chunk.group, chunk.inode)) {
    return make_error(EIO, "inode={} offset={} is part of the loss that was accepted in group={}",
                      chunk.inode, hole.begin, chunk.group);
  }
  if (findings.has_missing_bytes(chunk.inode, hole) && SEAMFS_RULE("D5")) {
    return make_error(EIO,
                      "inode={} offset={} is missing in a replica of group={}; see `seamfs status`",
                      chunk.inode, hole.begin, chunk.group);
  }
  return {};
}

}  // namespace

Status check_read_for_loss(const ClusterMap& map, const replication::FindingList& findings,
                           ChunkId chunk, ByteRange range, const ExtentList& extents) {
  for (const Extent& extent : extents) {
    SEAMFS_RETURN_IF_ERROR(check_hole(map, findings, chunk, {range.begin, extent.offset}));
    range.begin = extent.get_range().end;
  }
  return check_hole(map, findings, chunk, range);
}

Status check_read_for_stale_bytes(const ClusterMap& map, ChunkId chunk, const ChunkData& data) {
  if (std::ranges::any_of(data.versions, is_unverified) && SEAMFS_RULE("D5.unverified")) {
    return make_error(EIO, "inode={} chunk={} has bytes that a lost write may have replaced",
                      chunk.inode, chunk.index);
  }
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
