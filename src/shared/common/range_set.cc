#include "shared/common/range_set.h"

namespace seamfs {

void RangeSet::insert(ByteRange range) {
  if (range.empty()) return;
  auto entry = begin_by_end_.lower_bound(range.begin);
  while (entry != begin_by_end_.end() && entry->second <= range.end) {
    range = {std::min(range.begin, entry->second), std::max(range.end, entry->first)};
    entry = begin_by_end_.erase(entry);
  }
  begin_by_end_.emplace_hint(entry, range.end, range.begin);
}

void RangeSet::erase(ByteRange range) {
  if (range.empty()) return;
  auto entry = begin_by_end_.upper_bound(range.begin);
  if (entry == begin_by_end_.end() || entry->second >= range.end) return;
  const uint64_t first_begin = entry->second;
  while (entry != begin_by_end_.end() && entry->first <= range.end) {
    entry = begin_by_end_.erase(entry);
  }
  if (entry != begin_by_end_.end()) entry->second = std::max(entry->second, range.end);
  if (first_begin < range.begin) begin_by_end_.emplace(range.begin, first_begin);
}

ByteRange RangeSet::get_bounds() const {
  if (empty()) return {};
  return {begin_by_end_.begin()->second, begin_by_end_.rbegin()->first};
}

bool RangeSet::contains(ByteRange range) const {
  return range.empty() || find_first(range) == range;
}

std::optional<ByteRange> RangeSet::find_first(ByteRange window) const {
  const auto entry = begin_by_end_.upper_bound(window.begin);
  if (entry == begin_by_end_.end()) return std::nullopt;
  const ByteRange overlap = window.intersect({entry->second, entry->first});
  if (overlap.empty()) return std::nullopt;
  return overlap;
}

std::vector<ByteRange> RangeSet::list_ranges(ByteRange window) const {
  std::vector<ByteRange> ranges;
  if (window.empty()) return ranges;
  for (auto entry = begin_by_end_.upper_bound(window.begin);
       entry != begin_by_end_.end() && entry->second < window.end; ++entry) {
    ranges.push_back(window.intersect({entry->second, entry->first}));
  }
  return ranges;
}

std::vector<ByteRange> RangeSet::list_gaps(ByteRange window) const {
  std::vector<ByteRange> gaps;
  for (const ByteRange range : list_ranges(window)) {
    if (window.begin < range.begin) gaps.push_back({window.begin, range.begin});
    window.begin = range.end;
  }
  if (!window.empty()) gaps.push_back(window);
  return gaps;
}

}  // namespace seamfs
