#include "server/service/files/write_once.h"

#include "server/fragments/maintenance/conflict_resolution.h"
#include "shared/cluster/file_layout.h"
#include "shared/common/test_hooks.h"

namespace seamfs::server {
namespace {

constexpr size_t kMaxCachedSignatures = 32'768;

}  // namespace

RangeSet list_stored_ranges(Store& store, GroupId group, InodeId inode, ByteRange range) {
  RangeSet ranges;
  for (const WrittenRange& written :
       store.list_written_ranges({group, inode, get_chunk_index(range.begin)}, range, SIZE_MAX)) {
    ranges.insert(written.range);
  }
  return ranges;
}

Status check_own_stripes(const Request& flush) {
  // The primary has made these references from the flush's own bytes.
  if (flush.has_passed_combiner && SEAMFS_RULE("S12.write_once")) return {};
  for (const Extent& extent : flush.extents) {
    if (!extent.is_reference() || extent.reference.stripe >> 32 == flush.get_session()) continue;
    return make_error(EPERM, "inode={} is write-once, and stripe={} is not of session={}",
                      flush.get_inode(), extent.reference.stripe, flush.get_session());
  }
  return {};
}

Status check_no_unsalvaged_loss(const ClusterMap& map, const Request& flush) {
  const GroupId group = flush.message.group();
  const InodeId inode = flush.get_inode();
  if (!map.get_unsalvaged_loss(group, inode).hides_sizes() || !SEAMFS_RULE("M14.loss")) return {};
  const uint64_t lost_end = map.get_lost_end(group, inode);
  const ByteRange lost{std::min(map.files.get_header_bytes(inode), lost_end), lost_end};
  for (const Extent& extent : flush.extents) {
    if (lost.empty() || !extent.get_range().overlaps(lost)) continue;
    return make_error(EIO,
                      "inode={} is write-once, and offset={} may have had saved bytes before the "
                      "loss in group={}; `seamfs salvage` makes it writable",
                      inode, extent.offset, group);
  }
  return {};
}

void separate_repeated_extents(Store& store, const ClusterMap& map,
                               const replication::FindingList& findings, Request& flush) {
  const InodeId inode = flush.get_inode();
  RangeSet saved_ranges;
  if (SEAMFS_RULE("M14.missing")) saved_ranges = findings.list_found_missing_ranges(inode);
  for (const Extent& extent : flush.extents) {
    for (const ByteRange range :
         list_stored_ranges(store, flush.message.group(), inode, extent.get_range())
             .list_ranges()) {
      saved_ranges.insert(range);
    }
  }
  if (saved_ranges.empty()) return;
  saved_ranges.erase({0, map.files.get_header_bytes(inode)});
  for (const Extent& extent : std::exchange(flush.extents, {})) {
    for (const ByteRange hole : saved_ranges.list_gaps(extent.get_range())) {
      flush.extents.push_back(extent.crop(hole));
    }
    for (const ByteRange range : saved_ranges.list_ranges(extent.get_range())) {
      flush.repeated_extents.push_back(extent.crop(range));
    }
  }
}

Status StripeWriterVerifier::verify_put(uint64_t key, const ClusterMap& map,
                                        const wire::FragmentRequest& request, bool is_restricted) {
  const wire::FragmentRequest::Put& put = request.put();
  if ((!is_restricted && !put.layout().is_created_write_once() &&
       !fragments::has_immutable_bytes(map, request.inode())) ||
      !SEAMFS_RULE("M14.fragment")) {
    return {};
  }
  if (std::exchange(key_, key) != key || signatures_.size() >= kMaxCachedSignatures) {
    signatures_.clear();
  }
  const SessionId session = request.stripe() >> 32;
  const auto [entry, is_new] = signatures_.try_emplace({session, put.session_revision()});
  if (is_new) entry->second = sign_session(key, session, put.session_revision());
  const bool has_ended = map.revision >= put.session_revision() && !map.sessions.contains(session);
  if (entry->second == put.session_signature() && !has_ended) return {};
  return make_error(
      EPERM,
      "inode={} accepts only a stripe's writer, and the sender of stripe={} lacks session={}",
      request.inode(), request.stripe(), session);
}

}  // namespace seamfs::server
