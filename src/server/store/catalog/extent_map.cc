#include "server/store/catalog/extent_map.h"

#include <algorithm>

namespace seamfs::store {

ExtentLocation ExtentLocation::from_record(const RecordExtent& extent, LogAddress address,
                                           Version version, bool has_trailer) {
  const StripeReference& reference = extent.reference;
  const bool is_reference = extent.is_reference();
  return {.offset = extent.offset,
          .length = is_reference ? reference.length : extent.length,
          .skipped_bytes = reference.skipped_bytes,
          .has_trailer = has_trailer && !is_reference,
          .stored_bytes = is_reference ? reference.stored_bytes : extent.length,
          .set = reference.set,
          .fragment_index = reference.fragment_index,
          .position = reference.position,
          .checksum = extent.checksum,
          .holder = reference.holder,
          .stripe = reference.stripe,
          .address = is_reference ? 0 : address,
          .writer = extent.writer,
          .version = extent.has_prefix() ? extent.version : version};
}

StripeReference ExtentLocation::get_reference() const {
  return {stripe,
          static_cast<StripeSetId>(set),
          holder,
          static_cast<uint32_t>(fragment_index),
          static_cast<uint32_t>(position),
          static_cast<uint32_t>(stored_bytes),
          static_cast<uint32_t>(skipped_bytes),
          static_cast<uint32_t>(length)};
}

bool ExtentLocation::is_continued_by(const ExtentLocation& next) const {
  return address == next.address && stripe == next.stripe &&
         fragment_index == next.fragment_index && position == next.position &&
         writer == next.writer && version == next.version && get_range().end == next.offset;
}

ExtentLocation ExtentLocation::crop(ByteRange range) const {
  const ByteRange overlap = range.intersect(get_range());
  ExtentLocation part = *this;
  part.offset = overlap.begin;
  part.length = overlap.size();
  part.skipped_bytes += overlap.begin - offset;
  return part;
}

void ExtentMap::insert(std::span<const ExtentLocation> extents, ChangeHandler handle_change) {
  cover_ranges(extents, /*is_insertion=*/true, handle_change);
}

void ExtentMap::set_missing_versions(Version version) {
  for (ExtentLocation& extent : extents_) {
    if (extent.version == Version{}) extent.version = version;
  }
}

void ExtentMap::prefetch_memory() const {
  constexpr size_t kMaxPrefetchedCount = 32;
  for (size_t index = 0; index < std::min(extents_.size(), kMaxPrefetchedCount); ++index) {
    __builtin_prefetch(&extents_[index]);
  }
}

void ExtentMap::prefetch_offset(uint64_t offset) const {
  const size_t estimate = estimate_index(offset);
  for (size_t index = std::max<size_t>(estimate, 2) - 2;
       index < std::min(estimate + 4, extents_.size()); ++index) {
    __builtin_prefetch(&extents_[index]);
  }
}

void ExtentMap::erase(ByteRange range, ChangeHandler handle_change) {
  const ExtentLocation hole{.offset = range.begin, .length = range.size()};
  if (!range.empty()) cover_ranges({&hole, 1}, /*is_insertion=*/false, handle_change);
}

std::span<const ExtentLocation> ExtentMap::find_overlapping(ByteRange range) const {
  if (range.empty()) return {};
  const auto is_below = [range](const ExtentLocation& extent) {
    return extent.get_range().end <= range.begin;
  };
  // Each step of a binary search is a cache miss, so the search begins near the estimate.
  auto begin = extents_.begin();
  auto end = extents_.end();
  const auto estimate = begin + static_cast<ptrdiff_t>(estimate_index(range.begin));
  if (estimate - begin >= 2 && is_below(estimate[-2])) begin = estimate - 1;
  if (end - estimate > 2 && !is_below(estimate[2])) end = estimate + 2;
  const auto first = std::partition_point(begin, end, is_below);
  const auto last = std::find_if(first, extents_.end(), [range](const ExtentLocation& extent) {
    return extent.offset >= range.end;
  });
  return {first, last};
}

void ExtentMap::cover_ranges(std::span<const ExtentLocation> covers, bool is_insertion,
                             ChangeHandler handle_change) {
  const std::span<const ExtentLocation> overlapping =
      find_overlapping({covers.front().offset, covers.back().get_range().end});
  if (overlapping.empty() && is_insertion) {
    for (const ExtentLocation& cover : covers) handle_change(cover, /*is_added=*/true);
    extents_.insert(extents_.begin() + (overlapping.data() - extents_.data()), covers.begin(),
                    covers.end());
    return;
  }
  absl::InlinedVector<ExtentLocation, 8> inserted;
  absl::InlinedVector<bool, 32> is_unchanged(overlapping.size());
  size_t next_index = 0;
  const auto keep_range = [&](ByteRange range) {
    for (; next_index < overlapping.size(); ++next_index) {
      const ExtentLocation& extent = overlapping[next_index];
      if (range.overlaps(extent.get_range())) {
        inserted.push_back(extent.crop(range));
        is_unchanged[next_index] = inserted.back() == extent;
        if (!is_unchanged[next_index]) handle_change(inserted.back(), /*is_added=*/true);
      }
      if (extent.get_range().end > range.end) return;
    }
  };
  uint64_t gap_begin = 0;
  for (const ExtentLocation& cover : covers) {
    keep_range({std::exchange(gap_begin, cover.get_range().end), cover.offset});
    if (!is_insertion) continue;
    inserted.push_back(cover);
    handle_change(cover, /*is_added=*/true);
  }
  keep_range({gap_begin, kChunkBytes});
  for (size_t index = 0; index < overlapping.size(); ++index) {
    if (!is_unchanged[index]) handle_change(overlapping[index], /*is_added=*/false);
  }

  // Reuses the removed slots, so that an exact overwrite moves no other extent.
  const auto first = extents_.begin() + (overlapping.data() - extents_.data());
  const size_t reused_count = std::min(inserted.size(), overlapping.size());
  const auto rest = std::copy_n(inserted.begin(), reused_count, first);
  extents_.insert(extents_.erase(rest, first + std::ssize(overlapping)),
                  inserted.begin() + reused_count, inserted.end());
}

}  // namespace seamfs::store
