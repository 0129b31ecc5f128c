#include "server/service/leases/lease_reclaim.h"

#include "shared/common/test_hooks.h"

namespace seamfs::server {

uint64_t compute_write_stamp(const ClusterMap& map) {
  uint64_t stamp = 0;
  for (const auto& [id, session] : map.sessions) {
    if (!session.suspensions().empty()) stamp = std::max(stamp, session.lease_generation());
  }
  return SEAMFS_RULE("L13.stamp") ? stamp : 0;
}

RangeSet find_superseded_ranges(Store& store, const ClusterMap& map, SessionId session,
                                uint64_t lease_generation, ChunkId chunk, ByteRange range) {
  const auto entry = map.sessions.find(session);
  if (entry == map.sessions.end()) return RangeSet(range);
  RangeSet superseded;
  const wire::Suspension* first_suspension = nullptr;
  for (const wire::Suspension& suspension : entry->second.suspensions()) {
    if (suspension.lease_generation() <= lease_generation) continue;
    if (first_suspension == nullptr) first_suspension = &suspension;
    for (const wire::Suspension::TruncatedFile& file : suspension.truncated_files()) {
      if (file.inode() != chunk.inode || !SEAMFS_RULE("L13.truncate")) continue;
      superseded.insert(range.intersect({file.min_size(), kMaxFileBytes}));
    }
  }
  // An accepted loss may have taken the extents that superseded the bytes (R8).
  if (first_suspension == nullptr ||
      map.groups.at(chunk.group).loss().revision() >= first_suspension->revision()) {
    return RangeSet(range);
  }
  const SessionId min_later_writer =
      SEAMFS_RULE("L13.older") ? stamp_writer(0, first_suspension->lease_generation()) : 0;
  for (const WrittenRange& written : store.list_written_ranges(chunk, range, SIZE_MAX)) {
    if (written.writer >= min_later_writer && get_writer_session(written.writer) != session) {
      superseded.insert(written.range);
    }
  }
  return superseded;
}

}  // namespace seamfs::server
