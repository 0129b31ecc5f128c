#include "server/store/catalog/chunk_table.h"

#include <bit>
#include <functional>

#include "server/store/fragment_digest.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

constexpr uint64_t kPageCount = kChunkBytes / kPageBytes;

RowKey get_page_key(RowKey chunk, uint64_t page) {
  return {chunk.primary, chunk.secondary * kPageCount + page};
}

uint64_t get_page_mask(ByteRange range) {
  if (range.empty()) return 0;
  return (UINT64_MAX << (range.begin / kPageBytes)) &
         (UINT64_MAX >> (kPageCount - 1 - (range.end - 1) / kPageBytes));
}

// Joins the parts of an extent that a page boundary has split. Returns false if `output` is full.
bool append_extents(const ExtentMap& map, ByteRange range, size_t max_count,
                    std::vector<ExtentLocation>& output) {
  for (const ExtentLocation& extent : map.find_overlapping(range)) {
    const ExtentLocation part = extent.crop(range);
    if (!output.empty() && output.back().is_continued_by(part)) {
      output.back().length += part.length;
    } else if (output.size() == max_count) {
      return false;
    } else {
      output.push_back(part);
    }
  }
  return true;
}

// Part of the disk format and of the protocol between replicas.
uint64_t hash_chunk(RowKey key, GroupId group, Version version) {
  if (is_fragment_group(group)) return hash_fragment(key.secondary, version);
  uint64_t hash = 1;
  for (const uint64_t field : {key.secondary, uint64_t{version.epoch}, version.sequence}) {
    hash += field;
    for (int round = 0; round < 2; ++round) hash = (hash ^ hash >> 31) * 0x9e3779b97f4a7c15;
  }
  return hash ^ hash >> 29;
}

}  // namespace

ChunkTable::ChunkTable(StoreContext& context, SegmentTable& segments)
    : options_(context.options),
      segments_(segments),
      chunks_(context, TableTag::kChunks, options_.row_cache_bytes / 8 * 5),
      pages_(context, TableTag::kPages, options_.row_cache_bytes / 4) {}

std::vector<ExtentLocation> ChunkTable::list_extents(RowKey key, ByteRange range,
                                                     size_t max_count) {
  std::vector<ExtentLocation> extents;
  const ChunkRow* chunk = chunks_.find(key);
  if (chunk == nullptr) return extents;
  append_extents(chunk->extents, range, max_count, extents);
  for (uint64_t mask = chunk->pages.mask & get_page_mask(range); mask != 0; mask &= mask - 1) {
    const ExtentMap* page = pages_.find(get_page_key(key, std::countr_zero(mask)));
    if (page == nullptr || !append_extents(*page, range, max_count, extents)) break;
  }
  const RowVersion& default_version = chunk->pages.default_version;
  for (ExtentLocation& extent : extents) {
    if (extent.version != Version{} || is_fragment_group(chunk->group)) continue;
    extent.version = default_version != RowVersion{} ? default_version : chunk->version;
  }
  return extents;
}

void ChunkTable::set_chunk_version(RowKey key, ChunkRow& chunk, Version version) {
  if (chunk.is_paged() && chunk.pages.default_version == RowVersion{}) {
    chunk.pages.default_version = {chunk.version};
  }
  if (SEAMFS_RULE("U3.version")) chunk.extents.set_missing_versions(chunk.version);
  if (chunk.get_end() > 0) balance_.hash_sum -= hash_chunk(key, chunk.group, chunk.version);
  balance_.hash_sum += hash_chunk(key, chunk.group, version);
  chunk.version = version;
}

void ChunkTable::prefetch_range(RowKey key, ByteRange range) {
  prefetch_pages(key, get_page_mask(range));
}

void ChunkTable::prefetch_write(RowKey key, const LogRecord& record) {
  uint64_t mask = 0;
  for (const RecordExtent& extent : record.extents) {
    mask |= get_page_mask(extent.get_range());
  }
  const ChunkRow* chunk = chunks_.find(key);
  if (chunk == nullptr) return;
  if (chunk->is_paged()) return prefetch_pages(key, mask);
  chunk->extents.prefetch_memory();
}

void ChunkTable::prefetch_crop(RowKey key, uint64_t size) {
  const ChunkRow* chunk = chunks_.find(key);
  if (chunk == nullptr) return;
  const uint64_t mask = get_page_mask({size, kChunkBytes});
  prefetch_pages(key, mask | std::bit_floor(chunk->pages.mask & ~mask));
}

void ChunkTable::prefetch_pages(RowKey key, uint64_t mask) {
  const ChunkRow* chunk = chunks_.find(key);
  if (chunk == nullptr) return;
  for (mask &= chunk->pages.mask; mask != 0; mask &= mask - 1) {
    pages_.find(get_page_key(key, std::countr_zero(mask)));
  }
}

const ChunkRow& ChunkTable::write_extents(RowKey key, bool is_new, const LogRecord& record,
                                          LogAddress payload_address) {
  ChunkRow& chunk = is_new ? chunks_.replace(key) : chunks_.modify(key);
  chunk.group = record.group;
  chunk.inode = record.inode;
  set_chunk_version(key, chunk, record.version);
  absl::InlinedVector<ExtentLocation, 4> extents;
  const Version version = is_fragment_group(record.group) ? Version{} : record.version;
  for (const RecordExtent& extent : record.extents) {
    extents.push_back(
        ExtentLocation::from_record(extent, payload_address, version, record.has_trailers()));
    payload_address += extent.length + record.get_trailer_bytes();
  }
  insert_extents(key, chunk, extents);
  return chunk;
}

void ChunkTable::relocate_extent(RowKey key, const ExtentLocation& copy) {
  frame_sequence_ = SegmentTable::kNotLogged;
  insert_extents(key, chunks_.modify(key), {&copy, 1});
}

// `extents` are ascending, disjoint, not empty, and references or in one segment.
void ChunkTable::insert_extents(RowKey key, ChunkRow& chunk,
                                std::span<const ExtentLocation> extents) {
  if (const auto logged = std::ranges::find_if_not(extents, &ExtentLocation::is_reference);
      logged != extents.end()) {
    const SegmentId segment = get_segment(logged->address);
    if (std::exchange(chunk.listed_segment, segment) != segment) segments_.add_chunk(segment, key);
  }
  inserted_extent_count_ += extents.size();
  if (chunk.is_paged()) return insert_into_pages(key, chunk.pages, extents);
  chunk.extents.insert(extents, std::bind_front(&ChunkTable::account_extent, this));
  // A fragment never changes, and its index is too large for a page key.
  if (chunk.extents.get_extents().size() <= options_.max_row_extent_count ||
      is_fragment_group(chunk.group)) {
    return;
  }
  SEAMFS_COVER("store.paged_chunk");
  const ExtentMap unpaged = std::exchange(chunk.extents, {});
  insert_into_pages(key, chunk.pages, unpaged.get_extents());
  for (const ExtentLocation& extent : unpaged.get_extents()) {
    balance_.byte_count -= extent.length;
    if (extent.is_reference()) continue;
    segments_.remove_extent(get_segment(extent.address), extent.length, /*frame_sequence=*/0);
  }
}

void ChunkTable::insert_into_pages(RowKey key, ChunkPages& pages,
                                   std::span<const ExtentLocation> extents) {
  pages.end = std::max<uint64_t>(pages.end, extents.back().get_range().end);
  std::vector<ExtentLocation> parts;
  for (uint64_t page = 0; !extents.empty(); ++page) {
    page = std::max<uint64_t>(page, extents.front().offset / kPageBytes);
    const ByteRange range{page * kPageBytes, (page + 1) * kPageBytes};
    for (parts.clear(); !extents.empty() && extents.front().offset < range.end;
         extents = extents.subspan(1)) {
      parts.push_back(extents.front().crop(range));
      if (extents.front().get_range().end > range.end) break;
    }
    const RowKey page_key = get_page_key(key, page);
    const uint64_t bit = uint64_t{1} << page;
    ExtentMap& map = (pages.mask & bit) != 0 ? pages_.modify(page_key) : pages_.replace(page_key);
    map.insert(parts, std::bind_front(&ChunkTable::account_extent, this));
    pages.mask |= bit;
  }
}

void ChunkTable::crop_chunk(RowKey key, uint64_t size, Version version) {
  ChunkRow& chunk = chunks_.modify(key);
  set_chunk_version(key, chunk, version);
  chunk.extents.erase({size, kChunkBytes}, std::bind_front(&ChunkTable::account_extent, this));
  crop_pages(key, chunk.pages, size);
  if (chunk.get_end() > 0) return;
  balance_.hash_sum -= hash_chunk(key, chunk.group, version);
  chunks_.erase(key);
}

// Visits the pages from the last one down to the first that keeps an extent.
void ChunkTable::crop_pages(RowKey key, ChunkPages& pages, uint64_t size) {
  for (pages.end = 0; pages.mask != 0 && pages.end == 0;) {
    const RowKey page_key = get_page_key(key, std::bit_width(pages.mask) - 1);
    ExtentMap& map = pages_.modify(page_key);
    map.erase({size, kChunkBytes}, std::bind_front(&ChunkTable::account_extent, this));
    pages.end = map.get_end();
    if (!map.empty()) continue;
    pages_.erase(page_key);
    pages.mask -= std::bit_floor(pages.mask);
  }
}

void ChunkTable::erase_chunk(RowKey key, const ChunkRow& chunk) {
  for (const ExtentLocation& extent : chunk.extents.get_extents()) {
    account_extent(extent, /*is_added=*/false);
  }
  balance_.hash_sum -= hash_chunk(key, chunk.group, chunk.version);
  ChunkPages pages = chunk.pages;
  crop_pages(key, pages, 0);
  chunks_.erase(key);
}

void ChunkTable::account_extent(const ExtentLocation& extent, bool is_added) {
  balance_.byte_count += is_added ? extent.length : -uint64_t{extent.length};
  if (extent.is_reference()) return;
  if (is_added) {
    segments_.add_extent(get_segment(extent.address), extent.length);
  } else {
    segments_.remove_extent(get_segment(extent.address), extent.length, frame_sequence_);
  }
}

uint64_t ChunkTable::get_change_count() const {
  return chunks_.get_change_count() + pages_.get_change_count() + inserted_extent_count_;
}

void ChunkTable::collect_changes(IndexBatch& batch) {
  chunks_.collect_changes(batch);
  pages_.collect_changes(batch);
  inserted_extent_count_ = 0;
}

void ChunkTable::finish_checkpoint() {
  chunks_.finish_checkpoint();
  pages_.finish_checkpoint();
}

}  // namespace seamfs::store
