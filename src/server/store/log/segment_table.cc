#include "server/store/log/segment_table.h"

#include <algorithm>

#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

constexpr size_t kMaxPartChunkCount = 4096;
// An upper bound of the record and the share of frame padding that the copy of an extent takes.
// Without it, segments of tiny extents would look empty and be compacted for ever.
constexpr uint64_t kCopyOverheadBytes = 64;

// Added to the count of keys, which in formats 1 to 3 is at most kMaxPartChunkCount.
constexpr uint64_t kFormat4CountOffset = 2 * kMaxPartChunkCount;

std::vector<RowKey> list_distinct_keys(std::vector<RowKey> keys) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

}  // namespace

// The halves of a chunk index are coded separately, because a stripe's are a session and a counter.
void SegmentChunks::encode(Encoder& output) const {
  const std::vector<RowKey> distinct_keys = list_distinct_keys(keys);
  output.append_varint(distinct_keys.size() + kFormat4CountOffset);
  RowKey last;
  for (const RowKey key : distinct_keys) {
    const bool changes_file = key.primary != last.primary;
    if (changes_file) last.secondary = 0;
    output.append_varint(((key.secondary >> 32) - (last.secondary >> 32)) << 1 |
                         uint64_t{changes_file});
    if (changes_file) output.append_varint(key.primary - last.primary);
    output.append_varint(
        encode_zigzag((key.secondary & UINT32_MAX) - (last.secondary & UINT32_MAX)));
    last = key;
  }
}

bool SegmentChunks::decode(std::string_view& input) {
  uint64_t count = 0;
  std::string_view rest = input;
  if (!decode_value(rest, count) || count < kFormat4CountOffset) return decode_value(input, keys);
  input = rest;
  for (RowKey key; keys.size() < count - kFormat4CountOffset; keys.push_back(key)) {
    uint64_t high_step = 0;
    uint64_t file_step = 0;
    uint64_t low_step = 0;
    if (!decode_value(input, high_step) ||
        (high_step % 2 != 0 && !decode_value(input, file_step)) || !decode_value(input, low_step)) {
      return false;
    }
    if (file_step != 0) key = {key.primary + file_step};
    key.secondary += (high_step >> 1 << 32) + decode_zigzag(low_step);
  }
  return true;
}

SegmentTable::SegmentTable(StoreContext& context)
    : context_(context),
      usage_rows_(context, TableTag::kSegmentUsage, 0),
      chunks_(context, TableTag::kSegmentChunks, 0) {}

void SegmentTable::load_usage() {
  for (auto& [key, usage] : usage_rows_.scan({}, kMaxRowKey, SIZE_MAX)) {
    usage.has_chunk_list = usage.is_unranked = true;
    segments_[key.primary] = usage;
    unranked_.insert(key.primary);
    live_bytes_ += usage.live_bytes;
  }
}

void SegmentTable::add_segment(SegmentId segment) {
  if (!segments_.contains(segment)) modify_usage(segment);
}

SegmentUsage& SegmentTable::modify_usage(SegmentId segment) {
  SegmentUsage& usage = segments_[segment];
  if (!std::exchange(usage.is_changed, true)) changed_.insert(segment);
  if (!std::exchange(usage.is_unranked, true)) {
    unranked_.insert(segment);
    dead_.erase(segment);
    remove_candidate(segment, usage);
  }
  return usage;
}

void SegmentTable::remove_candidate(SegmentId segment, SegmentUsage& usage) {
  if (usage.copy_bytes == 0) return;
  candidates_.erase({usage.copy_bytes, segment});
  compactable_bytes_ -= context_.options.segment_bytes - std::exchange(usage.copy_bytes, 0);
}

void SegmentTable::rank_segments(SegmentId end) {
  while (!unranked_.empty() && *unranked_.begin() < end) {
    const SegmentId segment = unranked_.extract(unranked_.begin()).value();
    SegmentUsage& usage = segments_.at(segment);
    usage.is_unranked = false;
    const uint64_t copy_bytes = usage.live_bytes + usage.counts.extent_count * kCopyOverheadBytes;
    if (usage.live_bytes == 0) {
      dead_.insert(segment);
    } else if (copy_bytes <= get_max_copy_bytes()) {
      usage.copy_bytes = copy_bytes;
      candidates_.emplace(copy_bytes, segment);
      compactable_bytes_ += context_.options.segment_bytes - copy_bytes;
    }
  }
}

void SegmentTable::add_extent(SegmentId segment, uint64_t byte_count) {
  SegmentUsage& usage = modify_usage(segment);
  usage.live_bytes += byte_count;
  ++usage.counts.extent_count;
  live_bytes_ += byte_count;
}

void SegmentTable::remove_extent(SegmentId segment, uint64_t byte_count, uint64_t frame_sequence) {
  SegmentUsage& usage = modify_usage(segment);
  if (usage.live_bytes < byte_count) {
    context_.report_failure(
        {EBADMSG, fmt::format("inconsistent index: segment={} live_bytes={} removed_bytes={}",
                              segment, usage.live_bytes, byte_count)});
    return;
  }
  usage.live_bytes -= byte_count;
  usage.removed_bytes += byte_count;
  if (usage.counts.extent_count > 0) --usage.counts.extent_count;
  usage.removal_sequence = std::max(usage.removal_sequence, frame_sequence);
  live_bytes_ -= byte_count;
}

void SegmentTable::add_chunk(SegmentId segment, RowKey chunk) {
  if (open_part_key_.primary != segment || open_part_.keys.size() == kMaxPartChunkCount) {
    store_open_part();
    SegmentUsage& usage = modify_usage(segment);
    if (std::exchange(usage.has_chunk_list, true)) ++usage.counts.last_part;
    open_part_key_ = {segment, usage.counts.last_part};
    open_part_.keys.clear();
  }
  open_part_.keys.push_back(chunk);
  is_open_part_changed_ = true;
}

void SegmentTable::store_open_part() {
  if (std::exchange(is_open_part_changed_, false)) chunks_.replace(open_part_key_) = open_part_;
}

std::vector<RowKey> SegmentTable::list_chunks(RowKey part) {
  const SegmentChunks* row = part == open_part_key_ ? &open_part_ : chunks_.find(part);
  return row != nullptr ? list_distinct_keys(row->keys) : std::vector<RowKey>();
}

std::vector<SegmentId> SegmentTable::take_dead_segments(SegmentId end, uint64_t durable_sequence) {
  rank_segments(end);
  store_open_part();
  std::vector<SegmentId> dead_segments;
  std::ranges::copy_if(dead_, std::back_inserter(dead_segments), [&](SegmentId segment) {
    return segment < end && segments_.at(segment).removal_sequence <= durable_sequence;
  });
  for (const SegmentId segment : dead_segments) {
    const SegmentUsage usage = segments_.extract(segment).mapped();
    SEAMFS_CHECK(usage.live_bytes == 0 && usage.counts.extent_count == 0,
                 "segment={} live_bytes={} extent_count={}", segment, usage.live_bytes,
                 usage.counts.extent_count);
    for (uint32_t part = 0; part <= usage.counts.last_part; ++part) chunks_.erase({segment, part});
    usage_rows_.erase({segment});
    dead_.erase(segment);
    changed_.erase(segment);
    damage_.erase(segment);
  }
  taken_count_ += dead_segments.size();
  return dead_segments;
}

bool SegmentTable::has_dead_segment(SegmentId end) {
  rank_segments(end);
  return !dead_.empty();
}

uint64_t SegmentTable::get_dead_bytes(SegmentId end) {
  rank_segments(end);
  return (dead_.size() + taken_count_) * context_.options.segment_bytes;
}

uint64_t SegmentTable::get_compactable_bytes(SegmentId end) {
  rank_segments(end);
  return compactable_bytes_;
}

void SegmentTable::release_segment(SegmentId segment) {
  if (const auto pin = pins_.find(segment); pin != pins_.end()) {
    SEAMFS_COVER("store.release_waits_for_read");
    pin->second.is_released = true;
  } else {
    remove_segment(segment);
  }
}

void SegmentTable::unpin_segment(SegmentId segment) {
  const auto pin = pins_.find(segment);
  if (--pin->second.read_count > 0) return;
  if (pin->second.is_released) remove_segment(segment);
  pins_.erase(pin);
}

void SegmentTable::remove_segment(SegmentId segment) {
  SEAMFS_CHECK(!segments_.contains(segment), "segment={} is in use", segment);
  --taken_count_;
  context_.device.remove(segment);
}

// The copies lose up to one extent's size at the end of each segment, and must still gain.
uint64_t SegmentTable::get_max_copy_bytes() const {
  const uint64_t segment_bytes = context_.options.segment_bytes;
  return segment_bytes >= 4 * kMaxExtentBytes ? segment_bytes / 10 * 9 - kMaxExtentBytes
                                              : segment_bytes / 2;
}

std::optional<SegmentId> SegmentTable::select_compaction_source(SegmentId end,
                                                                uint64_t max_copy_bytes) {
  rank_segments(end);
  if (candidates_.empty() || candidates_.begin()->first > max_copy_bytes) return std::nullopt;
  selected_copy_bytes_ = candidates_.begin()->first;
  return candidates_.begin()->second;
}

void SegmentTable::finish_compaction(SegmentId segment) {
  if (candidates_.contains({selected_copy_bytes_, segment})) {
    remove_candidate(segment, segments_.at(segment));
  }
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
  store_open_part();
  for (const SegmentId segment : std::exchange(changed_, {})) {
    SegmentUsage& usage = segments_.at(segment);
    usage.is_changed = false;
    if (usage.has_chunk_list) usage_rows_.replace({segment}) = usage;
  }
  usage_rows_.collect_changes(batch);
  chunks_.collect_changes(batch);
}

void SegmentTable::finish_checkpoint() {
  usage_rows_.finish_checkpoint();
  chunks_.finish_checkpoint();
}

}  // namespace seamfs::store
