#include "server/store/packing/block_reader.h"

#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

using Kind = IndexQuery::Kind;

// A query reads this many more loose rows each time that tombstones have filled its page.
constexpr size_t kPageGrowthFactor = 8;
constexpr size_t kMaxPageSize = 4096;
constexpr int kMaxNonBlockingPageCount = 3;

bool is_chunk_key(std::string_view key) {
  return key.starts_with(static_cast<char>(TableTag::kChunks));
}

// Both ascend. Omits the loose rows outside [begin, end).
IndexRows merge_rows(IndexRows loose, IndexRows packed, RowKey begin, RowKey end) {
  std::erase_if(loose, [&](const IndexRow& row) {
    const RowKey key = decode_row_key(row.key);
    return key < begin || key >= end;
  });
  IndexRows rows;
  rows.reserve(loose.size() + packed.size());
  std::set_union(std::move_iterator(loose.begin()), std::move_iterator(loose.end()),
                 std::move_iterator(packed.begin()), std::move_iterator(packed.end()),
                 std::back_inserter(rows),
                 [](const IndexRow& left, const IndexRow& right) { return left.key < right.key; });
  std::erase_if(rows, [](const IndexRow& row) { return row.value == kTombstone; });
  return rows;
}

}  // namespace

Result<std::vector<BlockChunk>> read_block_chunks(RowSource source, const BlockHeader& header,
                                                  bool omits_extents) {
  const Result<IndexRows> body = source({.begin = encode_body_key(header.body_id)});
  SEAMFS_RETURN_IF_ERROR(body);
  if (body->empty()) return make_error(ENOENT, "the index lacks block {}", header.body_id);
  auto chunks = decode_block(body->front().value, omits_extents);
  if (!chunks || chunks->size() != header.chunk_count ||
      chunks->front().index != header.get_begin().secondary ||
      chunks->back().index != header.last_key.secondary) {
    return make_error(EBADMSG, "malformed index block: body_id={}", header.body_id);
  }
  return *std::move(chunks);
}

Result<IndexRows> BlockReader::read_rows(const IndexQuery& query, RowSource source,
                                         bool may_block) {
  if (!is_chunk_key(query.begin)) return source(query);
  const Access access{source, may_block, query.may_omit_extents};
  RowKey begin = decode_row_key(query.begin);
  if (query.kind == Kind::kGet) {
    Result<IndexRows> loose = source(query);
    SEAMFS_RETURN_IF_ERROR(loose);
    if (loose->empty()) return read_packed_rows(access, begin, begin.get_successor(), 1);
    return loose->front().value == kTombstone ? IndexRows() : std::move(loose);
  }
  RowKey end = decode_row_key(query.end);
  IndexRows rows;
  size_t page_size = std::min(query.max_count, kMaxPageSize);
  for (int page_count = 0; begin < end && rows.size() < query.max_count; ++page_count) {
    if (!may_block && page_count == kMaxNonBlockingPageCount) {
      return make_error(EWOULDBLOCK, "the scan needs more than {} pages", page_count);
    }
    Result<IndexRows> page = query.kind == Kind::kScan
                                 ? read_first_rows(access, begin, end, page_size)
                                 : read_last_rows(access, begin, end, page_size);
    SEAMFS_RETURN_IF_ERROR(page);
    page->resize(std::min(page->size(), query.max_count - rows.size()));
    if (page->empty()) page_size = std::min(page_size * kPageGrowthFactor, kMaxPageSize);
    std::ranges::move(*page, std::back_inserter(rows));
  }
  return rows;
}

Result<IndexRows> BlockReader::read_first_rows(Access access, RowKey& begin, RowKey end,
                                               size_t page_size) {
  const auto limit_range = [&](const IndexRows& rows) {
    if (rows.size() == page_size) end = decode_row_key(rows.back().key).get_successor();
  };
  Result<IndexRows> loose =
      access.source({Kind::kScan, encode_chunk_key(begin), encode_chunk_key(end), page_size});
  SEAMFS_RETURN_IF_ERROR(loose);
  limit_range(*loose);
  Result<IndexRows> packed = read_packed_rows(access, begin, end, page_size);
  SEAMFS_RETURN_IF_ERROR(packed);
  limit_range(*packed);
  return merge_rows(*std::move(loose), *std::move(packed), std::exchange(begin, end), end);
}

// The last header only limits the work. The ascending read finds the blocks that exist by then.
Result<IndexRows> BlockReader::read_last_rows(Access access, RowKey begin, RowKey& end,
                                              size_t page_size) {
  Result<IndexRows> loose =
      access.source({Kind::kLast, encode_chunk_key(begin), encode_chunk_key(end), page_size});
  SEAMFS_RETURN_IF_ERROR(loose);
  if (loose->size() == page_size) begin = decode_row_key(loose->back().key);
  std::ranges::reverse(*loose);
  const auto header = find_block_header(access.source, Kind::kLast, begin, end);
  SEAMFS_RETURN_IF_ERROR(header);
  if (*header) begin = std::max(begin, (*header)->get_begin());
  Result<IndexRows> packed = read_packed_rows(access, begin, end, SIZE_MAX);
  SEAMFS_RETURN_IF_ERROR(packed);
  IndexRows rows =
      merge_rows(*std::move(loose), *std::move(packed), begin, std::exchange(end, begin));
  std::ranges::reverse(rows);
  return rows;
}

Result<IndexRows> BlockReader::read_packed_rows(Access access, RowKey begin, RowKey end,
                                                size_t max_count) {
  IndexRows rows;
  while (begin < end && rows.size() < max_count) {
    const Result<BlockPointer> block = find_block(access, begin, end);
    SEAMFS_RETURN_IF_ERROR(block);
    if (*block == nullptr) break;
    SEAMFS_COVER("store.packed_read");
    for (const auto& [index, value] : (*block)->rows) {
      const RowKey key{(*block)->header.last_key.primary, index};
      if (key >= end || rows.size() == max_count) break;
      if (key >= begin) rows.push_back({encode_chunk_key(key), value});
    }
    begin = (*block)->header.get_end();
  }
  return rows;
}

Result<BlockReader::BlockPointer> BlockReader::find_block(Access access, RowKey begin, RowKey end) {
  // A point lookup confirms a cached block, and is cheaper than a verified scan.
  if (BlockPointer block = find_cached_block(begin)) {
    const RowKey key = block->header.last_key;
    const auto header = find_block_header(access.source, Kind::kGet, key, key);
    SEAMFS_RETURN_IF_ERROR(header);
    if (*header && (*header)->body_id == block->header.body_id) return block;
  }
  // A body is missing if packing has just replaced its block, and otherwise the index is damaged.
  for (std::optional<uint64_t> missing_id;;) {
    const auto header =
        find_block_header(access.source, Kind::kScan, begin, round_up_to_domain(end));
    SEAMFS_RETURN_IF_ERROR(header);
    if (!*header || (*header)->get_begin() >= end) return nullptr;
    Result<BlockPointer> block = load_block(access, **header);
    if (block || block.error().code != ENOENT) return block;
    if (std::exchange(missing_id, (*header)->body_id) != (*header)->body_id) continue;
    if (!SEAMFS_RULE("D1.block")) return nullptr;
    return make_error(EBADMSG, "{}", block.error().message);
  }
}

Result<BlockReader::BlockPointer> BlockReader::load_block(Access access,
                                                          const BlockHeader& header) {
  constexpr uint64_t kBlockOverheadBytes = 256;
  std::unique_lock lock(decode_mutexes_[header.body_id % decode_mutexes_.size()], std::defer_lock);
  if (access.may_block) lock.lock();
  if (BlockPointer cached = find_cached_block(header.last_key);
      cached != nullptr && cached->header.body_id == header.body_id) {
    return cached;
  }
  if (!access.may_block) return make_error(EWOULDBLOCK, "block {} is not decoded", header.body_id);
  const auto chunks = read_block_chunks(access.source, header, access.omits_extents);
  SEAMFS_RETURN_IF_ERROR(chunks);
  auto block = std::make_shared<Block>(header);
  block->charged_bytes = kBlockOverheadBytes;
  block->rows.reserve(chunks->size());
  for (const BlockChunk& chunk : *chunks) {
    const auto& row = block->rows.emplace_back(chunk.index, encode_to_string(chunk.row));
    block->charged_bytes += sizeof(row) + row.second.capacity();
  }
  if (!access.omits_extents) cache_block(block);
  return block;
}

BlockReader::BlockPointer BlockReader::find_cached_block(RowKey key) {
  const std::lock_guard lock(cache_mutex_);
  const auto entry = cached_blocks_.lower_bound(key);
  if (entry == cached_blocks_.end() || (*entry->second)->header.get_begin() > key) return nullptr;
  lru_blocks_.splice(lru_blocks_.end(), lru_blocks_, entry->second);
  return *entry->second;
}

void BlockReader::cache_block(const BlockPointer& block) {
  const std::lock_guard lock(cache_mutex_);
  const auto evict_block = [this](auto entry) {
    cached_bytes_ -= (*entry->second)->charged_bytes;
    lru_blocks_.erase(entry->second);
    return cached_blocks_.erase(entry);
  };
  for (auto entry = cached_blocks_.lower_bound(block->header.get_begin());
       entry != cached_blocks_.end() &&
       (*entry->second)->header.get_begin() <= block->header.last_key;) {
    entry = evict_block(entry);
  }
  cached_bytes_ += block->charged_bytes;
  while (cached_bytes_ > cache_bytes_ && !lru_blocks_.empty()) {
    evict_block(cached_blocks_.find(lru_blocks_.front()->header.last_key));
  }
  cached_blocks_[block->header.last_key] = lru_blocks_.insert(lru_blocks_.end(), block);
}

}  // namespace seamfs::store
