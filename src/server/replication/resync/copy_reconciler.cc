#include "server/replication/resync/copy_reconciler.h"

#include <algorithm>

#include "server/replication/chunk_builder.h"
#include "server/replication/commit/group_history.h"
#include "server/replication/truncate_record.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {

CopyReconciler::CopyReconciler(const GroupLog& log, const wire::Group& view,
                               wire::GroupHistory history)
    : history_(std::move(history)),
      lease_epoch_(view.lease_epoch()),
      state_(log.get_state()),
      known_commit_(log.get_known_commit(view)),
      precedes_accepted_loss_(state_.version.epoch < view.loss().revision() ||
                              has_lost_history(view, state_)),
      is_exact_(log.is_exact()),
      last_unrecorded_truncate_(decode_version(history_.format3_truncates().start_version())) {}

void CopyReconciler::record_listing(const ListingPage& primary_page,
                                    const ListingPage& local_page) {
  if (state_.version >= last_unrecorded_truncate_) return;
  for (const auto& [key, value] : primary_page.items) {
    uint64_t end_index = 0;
    if (key.position == 0) {
      // Each truncate raises the modification time. A resync copies it, also with a live write.
      const auto local = local_page.items.find(key);
      if (is_exact_ && local != local_page.items.end() && local->second == value &&
          value.write_version == Version{} && value.metadata.empty()) {
        end_index = UINT64_MAX;
      }
    } else if (is_issued_by_primary(value.chunk_version) && value.chunk_version <= known_commit_) {
      // The last truncate has set the size floor. If that is below this chunk, it preceded it.
      const auto file = primary_page.items.find({key.inode, 0});
      const bool follows_last_truncate =
          file != primary_page.items.end() &&
          file->second.size_floor <= (key.position - 1) * kChunkBytes;
      end_index = follows_last_truncate ? UINT64_MAX : key.position;
    }
    if (end_index == 0) continue;
    uint64_t& known_end_index = untruncated_end_indexes_[key.inode];
    known_end_index = std::max(known_end_index, end_index);
  }
}

bool CopyReconciler::may_have_unrecorded_removal(ChunkId chunk, Version version,
                                                 const MessagePayload& copy) const {
  if (state_.version >= decode_version(history_.migration_version())) return false;
  // Each history has a prefix of an epoch, so a later write of the epoch proves the commit.
  const bool is_committed =
      is_issued_by_primary(version) &&
      (version <= known_commit_ || version.epoch >= history_.first_epoch() ||
       std::ranges::any_of(copy.versions, [version](Version other) {
         return other.epoch == version.epoch && remove_unverified_mark(other) >= version;
       }));
  if (!is_committed && SEAMFS_RULE("U3.abandoned")) return true;
  const auto end_index = untruncated_end_indexes_.find(chunk.inode);
  return state_.version < last_unrecorded_truncate_ && version < last_unrecorded_truncate_ &&
         (end_index == untruncated_end_indexes_.end() || chunk.index >= end_index->second) &&
         SEAMFS_RULE("U3.truncate");
}

bool CopyReconciler::has_applied(Version version) const {
  return version <= known_commit_ ||
         (!state_.is_partial && version.epoch == state_.version.epoch && version <= state_.version);
}

std::vector<ExtentVersion> CopyReconciler::list_unexplained_bytes(
    Store& store, ChunkId chunk, const wire::FileAttributes& file,
    const MessagePayload& copy) const {
  if (precedes_accepted_loss_ || store.get_chunk_version(chunk) == Version{} ||
      !SEAMFS_RULE("D2.unexplained")) {
    return {};
  }
  RangeSet holes(chunk.get_range());
  std::map<Version, RangeSet> placeholder_ranges;  // By the version of the current bytes.
  for (size_t index = 0; index < copy.extents.size(); ++index) {
    const ByteRange range = copy.extents[index].get_range();
    if (!is_unverified(copy.versions[index])) holes.erase(range);
    if (copy.writers[index] == kPlaceholderWriter) {
      placeholder_ranges[remove_unverified_mark(copy.versions[index])].insert(range);
    }
  }
  TruncateRecord truncates(file.metadata());
  truncates.add_format3_truncates(history_.format3_truncates(), chunk.inode);
  // The primary may have lost a newer write to the same bytes, or the record of a truncate.
  const bool is_current = (has_applied(decode_version(file.write_version())) &&
                           has_applied(decode_version(history_.migration_version())) &&
                           has_applied(truncates.get_evicted_version())) ||
                          !SEAMFS_RULE("D2.unverified");

  std::vector<ExtentVersion> kept_bytes;
  for (const ByteRange hole : holes.list_ranges()) {
    for (const WrittenRange& written : store.list_written_ranges(chunk, hole, SIZE_MAX)) {
      const Version version = remove_unverified_mark(written.version);
      if (version > known_commit_ && is_abandoned(history_, lease_epoch_, version) &&
          SEAMFS_RULE("D2.abandoned")) {
        SEAMFS_COVER("replication.resync_abandoned_extent");
        continue;
      }
      if (!is_unverified(written.version) && may_have_unrecorded_removal(chunk, version, copy)) {
        continue;
      }
      const ByteRange range = written.range.intersect(
          {0, SEAMFS_RULE("D2.truncate") ? truncates.find_truncated_offset(version) : UINT64_MAX});
      if (range != written.range) SEAMFS_COVER("replication.resync_truncated_extent");
      if (range.empty()) continue;
      // Versions before `first_epoch` may have been abandoned too.
      const bool is_verified =
          is_current && (version <= known_commit_ || version.epoch >= history_.first_epoch());
      const Version unverified_version =
          written.writer == kPlaceholderWriter ? kPlaceholderVersion : mark_as_unverified(version);
      const RangeSet& current_ranges = placeholder_ranges[version];
      for (const ByteRange part : current_ranges.list_ranges(range)) {
        kept_bytes.push_back({part, written.version});
      }
      for (const ByteRange part : current_ranges.list_gaps(range)) {
        kept_bytes.push_back({part, is_verified ? written.version : unverified_version});
      }
    }
  }
  std::ranges::sort(kept_bytes, {}, [](const ExtentVersion& kept) { return kept.range.begin; });
  return kept_bytes;
}

std::optional<uint64_t> CopyReconciler::find_lost_byte(
    InodeId inode, const std::string& file_metadata,
    const std::vector<ExtentVersion>& absent_bytes) const {
  if (precedes_accepted_loss_) return std::nullopt;
  TruncateRecord truncates(file_metadata);
  truncates.add_format3_truncates(history_.format3_truncates(), inode);
  const Version evicted_version = truncates.get_evicted_version();
  for (const ExtentVersion& absent : absent_bytes) {
    const Version version = remove_unverified_mark(absent.version);
    const bool may_be_abandoned =
        version > known_commit_ &&
        (version.epoch < history_.first_epoch() || is_abandoned(history_, lease_epoch_, version));
    const bool may_be_truncated = absent.range.begin >= truncates.find_truncated_offset(version) ||
                                  (version < evicted_version && !has_applied(evicted_version));
    if (!may_be_abandoned && !may_be_truncated) return absent.range.begin;
  }
  return std::nullopt;
}

MessagePayload add_kept_bytes(const MessagePayload& copy, const ChunkData& local,
                              const std::vector<ExtentVersion>& kept_bytes) {
  ChunkBuilder builder;
  auto extent = local.extents.begin();
  for (const auto& [range, version] : kept_bytes) {
    while (extent != local.extents.end() && extent->get_range().end <= range.begin) ++extent;
    // The bytes are absent if they are corrupt.
    if (extent == local.extents.end() || !extent->get_range().overlaps(range)) continue;
    const SessionId writer = local.writers[extent - local.extents.begin()];
    builder.add_extent(extent->crop(range), version == kPlaceholderVersion ? 0 : writer, version);
  }
  for (size_t index = 0; index < copy.extents.size(); ++index) {
    builder.add_extent(copy.extents[index], copy.writers[index], copy.versions[index]);
  }
  for (const ExtentVersion& kept : kept_bytes) {
    for (const ByteRange range : local.corrupt_ranges.list_ranges(kept.range)) {
      for (const Extent& zeros : make_placeholders(range)) {
        if (SEAMFS_RULE("D2.corrupt")) builder.add_extent(zeros, 0, kPlaceholderVersion);
      }
    }
  }
  return builder.build_payload();
}

}  // namespace seamfs::replication
