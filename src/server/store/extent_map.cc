#include "server/store/extent_map.h"

#include <algorithm>

namespace seamfs::store {

ExtentLocation ExtentLocation::crop(ByteRange range) const {
  const ByteRange overlap = range.intersect(get_range());
  ExtentLocation part = *this;
  part.offset = overlap.begin;
  part.length = overlap.size();
  part.skipped_bytes += overlap.begin - offset;
  return part;
}

void ExtentMap::insert(const ExtentLocation& extent, RemovalHandler handle_removal) {
  replace_range(extent.get_range(), &extent, handle_removal);
}

void ExtentMap::erase(ByteRange range, RemovalHandler handle_removal) {
  if (!range.empty()) replace_range(range, nullptr, handle_removal);
}

std::span<const ExtentLocation> ExtentMap::find_overlapping(ByteRange range) const {
  if (range.empty()) return {};
  const auto first = std::ranges::partition_point(extents_, [&](const ExtentLocation& extent) {
    return extent.get_range().end <= range.begin;
  });
  const auto last = std::partition_point(first, extents_.end(), [&](const ExtentLocation& extent) {
    return extent.offset < range.end;
  });
  return {first, last};
}

void ExtentMap::replace_range(ByteRange range, const ExtentLocation* replacement,
                              RemovalHandler handle_removal) {
  const std::span<const ExtentLocation> overlapping = find_overlapping(range);
  for (const ExtentLocation& extent : overlapping) handle_removal(extent.crop(range));

  absl::InlinedVector<ExtentLocation, 3> inserted;
  if (!overlapping.empty() && overlapping.front().offset < range.begin) {
    inserted.push_back(overlapping.front().crop({0, range.begin}));
  }
  if (replacement != nullptr) inserted.push_back(*replacement);
  if (!overlapping.empty() && overlapping.back().get_range().end > range.end) {
    inserted.push_back(overlapping.back().crop({range.end, kChunkBytes}));
  }

  // Reuses the removed slots, so that an exact overwrite moves no other extent.
  const auto first = extents_.begin() + (overlapping.data() - extents_.data());
  const size_t reused_count = std::min(inserted.size(), overlapping.size());
  const auto rest = std::copy_n(inserted.begin(), reused_count, first);
  extents_.insert(extents_.erase(rest, first + std::ssize(overlapping)),
                  inserted.begin() + reused_count, inserted.end());
}

}  // namespace seamfs::store
