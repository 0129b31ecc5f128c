#include "client/data/cache/extent_map.h"

namespace seamfs::client {

void ExtentMap::insert(CachedExtent entry) {
  erase(entry.extent.get_range());
  add_entry(std::move(entry));
}

void ExtentMap::erase(ByteRange range) {
  for (CachedExtent& entry : extract(range)) {
    const ByteRange below{entry.extent.offset, range.begin};
    const ByteRange above{range.end, entry.extent.get_range().end};
    if (!below.empty()) add_entry({entry.extent.crop(below), entry.charge});
    if (!above.empty()) add_entry({entry.extent.crop(above), std::move(entry.charge)});
  }
}

std::vector<CachedExtent> ExtentMap::extract(ByteRange range) {
  std::vector<CachedExtent> entries;
  if (range.empty()) return entries;
  auto entry = entries_by_end_.upper_bound(range.begin);
  while (entry != entries_by_end_.end() && entry->second.extent.offset < range.end) {
    byte_count_ -= entry->second.extent.data.size();
    entries.push_back(std::move(entry->second));
    entry = entries_by_end_.erase(entry);
  }
  return entries;
}

bool ExtentMap::overlaps(ByteRange range) const {
  const auto entry = entries_by_end_.upper_bound(range.begin);
  return entry != entries_by_end_.end() && entry->second.extent.get_range().overlaps(range);
}

const Extent* ExtentMap::find_predecessor(uint64_t offset) const {
  const auto entry = entries_by_end_.find(offset);
  return entry != entries_by_end_.end() ? &entry->second.extent : nullptr;
}

void ExtentMap::add_entry(CachedExtent entry) {
  byte_count_ += entry.extent.data.size();
  const uint64_t end = entry.extent.get_range().end;
  entries_by_end_.emplace(end, std::move(entry));
}

}  // namespace seamfs::client
