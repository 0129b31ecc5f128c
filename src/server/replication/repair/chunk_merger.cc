#include "server/replication/repair/chunk_merger.h"

#include <spdlog/spdlog.h>

#include "server/replication/chunk_builder.h"
#include "shared/common/test_hooks.h"

namespace seamfs::replication {

ChunkMerger::ChunkMerger(PrimaryState& state, const BackupTable& backups, ChunkId chunk,
                         uint64_t request_id, Submitter submit,
                         std::function<void(const Outcome&)> on_finished)
    : state_(state),
      chunk_(chunk),
      request_id_(request_id),
      submit_(std::move(submit)),
      on_finished_(std::move(on_finished)),
      awaited_targets_{state.context.target} {
  for (const auto& [target, backup] : backups.get_backups()) {
    if (backup.state != BackupState::State::kStreaming) continue;
    auto& request = *state.context.channels.add_message(backup.route).mutable_merge_request();
    request.set_request_id(request_id);
    encode_chunk(chunk, request.mutable_chunk());
    awaited_targets_.insert(target);
  }
  state.context.store.read_intact_parts(chunk, scope_.bind([this](Result<ChunkData> data) {
    add_placeholders(*data);
    add_copy(state_.context.target, make_payload(*std::move(data)));
  }));
}

void ChunkMerger::record_mutation(const Mutation& mutation) {
  if (mutation.inode != chunk_.inode || !SEAMFS_RULE("D6.changed")) return;
  if (mutation.kind == Mutation::Kind::kTruncate) {
    changed_ranges_.insert({mutation.truncate_size, UINT64_MAX});
  }
  for (const Extent& extent : mutation.extents) {
    if (get_chunk_index(extent.offset) == chunk_.index) changed_ranges_.insert(extent.get_range());
  }
}

Status ChunkMerger::handle_copy(TargetId target, uint64_t request_id, MessagePayload copy) {
  if (request_id != request_id_ || !awaited_targets_.contains(target)) return {};
  SEAMFS_RETURN_IF_ERROR(check_payload(chunk_, copy));
  add_copy(target, std::move(copy));
  return {};
}

void ChunkMerger::add_copy(TargetId target, MessagePayload copy) {
  copies_[target] = std::move(copy);
  awaited_targets_.erase(target);
  if (!awaited_targets_.empty()) return;
  const RangeSet differing_ranges = find_differing_ranges();
  const std::set<DiskId> source_disks = find_source_disks(differing_ranges);
  for (const ByteRange range : differing_ranges.list_ranges()) {
    state_.log.get_findings().add_missing_bytes(chunk_.inode, range, source_disks);
  }
  Store& store = state_.context.store;
  store.load_index(
      [&store, chunk = chunk_] {
        std::ignore = store.get_chunk_version(chunk);
        std::ignore = store.get_file_state(chunk.group, chunk.inode);
      },
      scope_.bind([this] { submit_write(); }));
}

RangeSet ChunkMerger::find_differing_ranges() const {
  RangeSet written_ranges;
  RangeSet absent_ranges;
  for (const auto& [target, copy] : copies_) {
    RangeSet verified_ranges;
    for (size_t index = 0; index < copy.extents.size(); ++index) {
      const ByteRange range = copy.extents[index].get_range();
      written_ranges.insert(range);
      if (!is_unverified(copy.versions[index])) verified_ranges.insert(range);
    }
    for (const ByteRange gap : verified_ranges.list_gaps(chunk_.get_range())) {
      absent_ranges.insert(gap);
    }
  }
  for (const ByteRange gap : absent_ranges.list_gaps(chunk_.get_range())) written_ranges.erase(gap);
  for (const ByteRange range : changed_ranges_.list_ranges()) written_ranges.erase(range);
  return written_ranges;
}

// Prefers the primary's disk, from which every new replica gets its bytes.
std::set<DiskId> ChunkMerger::find_source_disks(RangeSet ranges) const {
  std::set<DiskId> disks;
  const auto take_ranges = [&](TargetId target, bool takes_placeholders) {
    const MessagePayload& copy = copies_.at(target);
    for (size_t index = 0; index < copy.extents.size(); ++index) {
      const ByteRange range = copy.extents[index].get_range();
      if (!ranges.overlaps(range) ||
          (is_placeholder(copy.writers[index], copy.versions[index]) && !takes_placeholders)) {
        continue;
      }
      ranges.erase(range);
      disks.insert(state_.context.map.targets.at(target).disk_id());
    }
  };
  for (const bool takes_placeholders : {false, true}) {
    take_ranges(state_.context.target, takes_placeholders);
    for (const auto& [target, copy] : copies_) take_ranges(target, takes_placeholders);
  }
  return disks;
}

MessagePayload ChunkMerger::select_current_extents() const {
  const Version migration_version = decode_version(state_.log.get_history().migration_version());
  std::vector<std::pair<const MessagePayload*, size_t>> candidates;
  for (const auto& [target, copy] : copies_) {
    for (size_t index = 0; index < copy.extents.size(); ++index) {
      const Version version = copy.versions[index];
      if (!is_unverified(version) && (version > migration_version || !SEAMFS_RULE("D6.format"))) {
        candidates.emplace_back(&copy, index);
      }
    }
  }
  std::ranges::stable_sort(candidates, std::greater(),
                           [](const auto& entry) { return entry.first->versions[entry.second]; });
  ChunkBuilder builder;
  for (const ByteRange range : changed_ranges_.list_ranges()) builder.exclude_range(range);
  for (const auto& [copy, index] : candidates) {
    builder.add_extent(copy->extents[index], copy->writers[index], copy->versions[index]);
  }
  return builder.build_payload();
}

void ChunkMerger::submit_write() {
  MessagePayload payload = select_current_extents();
  auto finish = [this, extents = payload.extents](const Status& status) {
    Outcome outcome{.is_unchanged = !changed_ranges_.overlaps(chunk_.get_range()),
                    .differing_ranges = find_differing_ranges()};
    outcome.has_written = status && !extents.empty();
    if (outcome.has_written) {
      SEAMFS_COVER("scrub.merged_chunk");
      spdlog::warn("repaired inode={} chunk={}, whose replicas differed", chunk_.inode,
                   chunk_.index);
      for (const Extent& extent : extents) outcome.differing_ranges.erase(extent.get_range());
    }
    outcome.source_disks = find_source_disks(outcome.differing_ranges);
    std::exchange(on_finished_, nullptr)(outcome);
  };
  // A primary that has lost the file's state has skipped its truncations.
  const FileState file = state_.context.store.get_file_state(chunk_.group, chunk_.inode);
  const bool may_be_truncated =
      file.get_size() == 0 && file.modification_time_ns == 0 && SEAMFS_RULE("D6.file");
  if (payload.extents.empty() || may_be_truncated || state_.context.map.is_deleted(chunk_.inode) ||
      !SEAMFS_RULE("D6")) {
    return finish(make_error(ENODATA, "no extent is provably current"));
  }
  submit_({.group = chunk_.group,
           .inode = chunk_.inode,
           .chunk_index = chunk_.index,
           .extents = std::move(payload.extents),
           .writers = std::move(payload.writers),
           .keeps_data_version = true,
           .versions = std::move(payload.versions)},
          scope_.bind(std::move(finish)));
}

}  // namespace seamfs::replication
