#include "server/store/segment_table.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::store {

SegmentTable::SegmentTable(StoreContext& context)
    : context_(context),
      usage_rows_(context, TableTag::kSegmentUsage, 0),
      chunks_(context, TableTag::kSegmentChunks, 0) {}

void SegmentTable::load_usage() {
  for (const auto& [key, live_bytes] : usage_rows_.scan({}, kMaxRowKey, SIZE_MAX)) {
    segments_[key.primary] = {.live_bytes = live_bytes, .checkpointed_live_bytes = live_bytes};
    live_bytes_ += live_bytes;
  }
}

void SegmentTable::add_live_bytes(SegmentId segment, uint64_t byte_count) {
  segments_[segment].live_bytes += byte_count;
  live_bytes_ += byte_count;
}

void SegmentTable::remove_live_bytes(SegmentId segment, uint64_t byte_count,
                                     uint64_t frame_sequence) {
  Usage& usage = segments_[segment];
  if (usage.live_bytes < byte_count) {
    context_.report_failure(
        {EBADMSG, fmt::format("inconsistent index: segment={} live_bytes={} removed_bytes={}",
                              segment, usage.live_bytes, byte_count)});
    return;
  }
  usage.live_bytes -= byte_count;
  usage.removal_sequence = std::max(usage.removal_sequence, frame_sequence);
  live_bytes_ -= byte_count;
}

std::vector<RowKey> SegmentTable::list_chunks(SegmentId segment) {
  const std::vector<RowKey>* row = chunks_.find({segment});
  std::vector<RowKey> chunks = row != nullptr ? *row : std::vector<RowKey>();
  std::ranges::sort(chunks);
  chunks.erase(std::unique(chunks.begin(), chunks.end()), chunks.end());
  return chunks;
}

std::vector<SegmentId> SegmentTable::take_dead_segments(SegmentId end, uint64_t durable_sequence) {
  std::vector<SegmentId> dead_segments;
  for (const auto& [segment, usage] : segments_) {
    if (segment < end && usage.live_bytes == 0 && usage.removal_sequence <= durable_sequence) {
      dead_segments.push_back(segment);
    }
  }
  for (const SegmentId segment : dead_segments) {
    segments_.erase(segment);
    damage_.erase(segment);
    usage_rows_.erase({segment});
    chunks_.erase({segment});
  }
  return dead_segments;
}

bool SegmentTable::has_dead_segment(SegmentId end) const {
  return std::ranges::any_of(segments_, [end](const auto& entry) {
    return entry.first < end && entry.second.live_bytes == 0;
  });
}

void SegmentTable::release_segment(SegmentId segment) {
  if (const auto pin = pins_.find(segment); pin != pins_.end()) {
    SEAMFS_COVER("store.release_waits_for_read");
    pin->second.is_released = true;
  } else {
    context_.device.remove(segment);
  }
}

void SegmentTable::unpin_segment(SegmentId segment) {
  const auto pin = pins_.find(segment);
  if (--pin->second.read_count > 0) return;
  if (pin->second.is_released) context_.device.remove(segment);
  pins_.erase(pin);
}

std::optional<SegmentId> SegmentTable::select_compaction_source(SegmentId end,
                                                                uint64_t max_live_bytes) {
  std::optional<SegmentId> source;
  for (const auto& [segment, usage] : segments_) {
    if (segment >= end || usage.live_bytes == 0 || usage.live_bytes > max_live_bytes ||
        usage.live_bytes == usage.selected_live_bytes) {
      continue;
    }
    source = segment;
    max_live_bytes = usage.live_bytes - 1;
  }
  if (source) segments_[*source].selected_live_bytes = max_live_bytes + 1;
  return source;
}

SegmentId SegmentTable::get_last_live_segment() const {
  const auto last = std::find_if(segments_.rbegin(), segments_.rend(),
                                 [](const auto& entry) { return entry.second.live_bytes > 0; });
  return last != segments_.rend() ? last->first : 0;
}

void SegmentTable::mark_damaged(SegmentId segment) {
  const auto entry = segments_.find(segment);
  if (entry != segments_.end() && entry->second.live_bytes > 0) ++damage_[segment];
}

void SegmentTable::mark_missing_segments(
    const std::vector<SegmentDevice::SegmentInfo>& stored_segments) {
  for (const auto& [segment, usage] : segments_) {
    const auto stored =
        std::ranges::lower_bound(stored_segments, segment, {}, &SegmentDevice::SegmentInfo::id);
    if (stored == stored_segments.end() || stored->id != segment ||
        stored->size < context_.options.segment_bytes) {
      mark_damaged(segment);
    }
  }
}

std::optional<SegmentTable::Damage> SegmentTable::find_damage(SegmentId first) const {
  const auto entry = damage_.lower_bound(first);
  if (entry == damage_.end()) return std::nullopt;
  return Damage{entry->first, entry->second};
}

void SegmentTable::clear_damage(Damage damage) {
  const auto entry = damage_.find(damage.segment);
  if (entry != damage_.end() && entry->second == damage.mark_count) damage_.erase(entry);
}

void SegmentTable::collect_changes(IndexBatch& batch) {
  for (auto& [segment, usage] : segments_) {
    if (std::exchange(usage.checkpointed_live_bytes, usage.live_bytes) != usage.live_bytes) {
      usage_rows_.modify({segment}) = usage.live_bytes;
    }
  }
  usage_rows_.collect_changes(batch);
  chunks_.collect_changes(batch);
}

void SegmentTable::finish_checkpoint() {
  usage_rows_.finish_checkpoint();
  chunks_.finish_checkpoint();
}

}  // namespace seamfs::store
