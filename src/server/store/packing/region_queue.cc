#include "server/store/packing/region_queue.h"

#include "server/store/packing/block_format.h"

namespace seamfs::store {
namespace {

// Part of the disk format.
constexpr uint64_t kRegionChunkCount = 1024;
// A region that keeps changing is packed after this many times the idle time.
constexpr int kMaxDelayFactor = 12;
constexpr size_t kMaxSelectedCount = 1024;
// A selection runs under the runtime lock.
constexpr size_t kMaxExaminedCount = 8192;

std::string encode_region_key(RowKey key) { return encode_row_key(TableTag::kLooseRegions, key); }

RowKey get_region_end(RowKey begin) {
  const uint64_t last_index = begin.secondary + kRegionChunkCount - 1;
  return {begin.primary, std::max(last_index, last_index + 1)};
}

}  // namespace

Status RegionQueue::load_regions(RowSource source, TimePoint now) {
  const Result<IndexRows> rows = source(
      {IndexQuery::Kind::kScan, encode_region_key({}), encode_region_key(kMaxRowKey), SIZE_MAX});
  SEAMFS_RETURN_IF_ERROR(rows);
  for (const IndexRow& row : *rows) regions_[decode_row_key(row.key)] = {now, now};
  return {};
}

void RegionQueue::record_change(RowKey key, TimePoint now, IndexBatch& batch) {
  key.secondary -= key.secondary % kRegionChunkCount;
  const auto [entry, is_new] = regions_.try_emplace(key, Region{.first_change_time = now});
  entry->second.last_change_time = now;
  entry->second.has_changed = true;
  if (is_new) batch.push_back({encode_region_key(key), encode_to_string(true)});
}

std::vector<KeyRange> RegionQueue::select_ranges(TimePoint now) {
  std::vector<KeyRange> ranges;
  selected_.clear();
  bool follows_selected = false;
  auto entry = regions_.lower_bound(next_key_);
  for (size_t count = 0;
       entry != regions_.end() && count < kMaxExaminedCount && selected_.size() < kMaxSelectedCount;
       ++entry, ++count) {
    auto& [key, region] = *entry;
    const bool has_range =
        !ranges.empty() && get_domain_begin(ranges.back().begin) == get_domain_begin(key);
    const bool is_due =
        now >= std::min(region.last_change_time + options_.idle_time,
                        region.first_change_time + kMaxDelayFactor * options_.idle_time);
    follows_selected = is_due && (follows_selected || !has_range);
    if (!follows_selected) continue;
    if (!has_range) ranges.push_back({key});
    ranges.back().end = get_region_end(key);
    region.has_changed = false;
    selected_.push_back(key);
  }
  next_key_ = entry != regions_.end() ? entry->first : RowKey{};
  return ranges;
}

void RegionQueue::finish_ranges(RowKey end, IndexBatch& batch) {
  for (const RowKey key : selected_) {
    if (get_region_end(key) > end) {
      next_key_ = key;
      return;
    }
    Region& region = regions_.at(key);
    if (region.has_changed) {
      region.first_change_time = region.last_change_time;
    } else {
      regions_.erase(key);
      batch.push_back({encode_region_key(key)});
    }
  }
}

}  // namespace seamfs::store
