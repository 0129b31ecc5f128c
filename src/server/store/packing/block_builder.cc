#include "server/store/packing/block_builder.h"

#include "server/store/packing/block_reader.h"
#include "shared/common/test_hooks.h"

namespace seamfs::store {
namespace {

using Kind = IndexQuery::Kind;

constexpr size_t kPageRowCount = 256;
// A block is rewritten once its loose rows waste this fraction of its size.
constexpr uint64_t kWasteDivisor = 16;

}  // namespace

bool is_packable_row(std::string_view value) {
  GroupId group = 0;
  std::array<uint64_t, 3> inode_and_version{};
  if (!decode_value(value, group)) return false;
  if (is_fragment_group(group)) return true;
  return std::ranges::all_of(inode_and_version,
                             [&](uint64_t& field) { return decode_value(value, field); }) &&
         ExtentMap::begins_with_reference(value);
}

Result<RowKey> BlockBuilder::pack_range(RowKey begin, RowKey end) {
  file_id_ = begin.primary;
  while (begin < end && work_count_ < options_.step_extent_count) {
    const auto header = find_block_header(source_, Kind::kScan, begin, round_up_to_domain(end));
    SEAMFS_RETURN_IF_ERROR(header);
    if (*header && (*header)->get_begin() <= begin) {
      SEAMFS_RETURN_IF_ERROR(rewrite_block(**header));
      begin = (*header)->get_end();
    } else {
      const auto gap_end = pack_gap(begin, *header ? std::min(end, (*header)->get_begin()) : end);
      SEAMFS_RETURN_IF_ERROR(gap_end);
      begin = *gap_end;
    }
  }
  write_pending_block();
  return begin;
}

IndexBatch BlockBuilder::take_changes() {
  IndexBatch batch;
  batch.reserve(changes_.size());
  for (auto& [key, value] : changes_) batch.push_back({key, std::move(value)});
  return batch;
}

Status BlockBuilder::rewrite_block(const BlockHeader& header) {
  const Result<IndexRows> loose = source_({Kind::kScan, encode_chunk_key(header.get_begin()),
                                           encode_chunk_key(header.get_end()), SIZE_MAX});
  SEAMFS_RETURN_IF_ERROR(loose);
  uint64_t wasted_bytes = 0;
  for (const auto& [key, value] : *loose) {
    if (value == kTombstone) wasted_bytes += key.size() + header.body_bytes / header.chunk_count;
    if (is_packable_row(value)) wasted_bytes += key.size() + value.size();
  }
  if (wasted_bytes * kWasteDivisor < header.body_bytes) {
    write_pending_block();
    return {};
  }
  SEAMFS_COVER("store.rewritten_block");
  auto chunks = remove_block(header);
  SEAMFS_RETURN_IF_ERROR(chunks);
  auto packed = chunks->begin();
  for (const IndexRow& row : *loose) {
    const uint64_t index = decode_row_key(row.key).secondary;
    for (; packed != chunks->end() && packed->index <= index; ++packed) {
      if (packed->index < index) add_chunk(std::move(*packed), /*is_loose=*/false);
    }
    SEAMFS_RETURN_IF_ERROR(add_loose_row(row));
  }
  for (; packed != chunks->end(); ++packed) add_chunk(std::move(*packed), /*is_loose=*/false);
  return {};
}

Result<RowKey> BlockBuilder::pack_gap(RowKey begin, RowKey end) {
  const Result<IndexRows> loose =
      source_({Kind::kScan, encode_chunk_key(begin), encode_chunk_key(end), kPageRowCount});
  SEAMFS_RETURN_IF_ERROR(loose);
  if (pending_chunks_.empty() && std::ranges::any_of(*loose, is_packable_row, &IndexRow::value)) {
    SEAMFS_RETURN_IF_ERROR(reopen_previous_block(begin));
  }
  for (const IndexRow& row : *loose) SEAMFS_RETURN_IF_ERROR(add_loose_row(row));
  return loose->size() < kPageRowCount ? end : decode_row_key(loose->back().key).get_successor();
}

Status BlockBuilder::reopen_previous_block(RowKey key) {
  const auto header =
      find_block_header(source_, Kind::kLast, std::max(get_domain_begin(key), changed_end_), key);
  SEAMFS_RETURN_IF_ERROR(header);
  if (!*header || (*header)->is_full) return {};
  auto chunks = remove_block(**header);
  SEAMFS_RETURN_IF_ERROR(chunks);
  for (BlockChunk& chunk : *chunks) add_chunk(std::move(chunk), /*is_loose=*/false);
  return {};
}

Result<std::vector<BlockChunk>> BlockBuilder::remove_block(const BlockHeader& header) {
  changes_[encode_header_key(header.last_key)].clear();
  changes_[encode_body_key(header.body_id)].clear();
  changed_end_ = header.get_end();
  auto chunks = read_block_chunks(source_, header);
  if (!chunks) return chunks;
  for (const BlockChunk& chunk : *chunks) work_count_ += chunk.row.extents.get_extents().size();
  return chunks;
}

// A row that is not packable stays, and shadows nothing afterwards.
Status BlockBuilder::add_loose_row(const IndexRow& row) {
  if (row.value == kTombstone) {
    changes_[row.key].clear();
    ++work_count_;
  } else if (is_packable_row(row.value)) {
    const uint64_t index = decode_row_key(row.key).secondary;
    std::optional<ChunkRow> chunk = decode_from_string<ChunkRow>(row.value);
    if (!chunk) return make_error(EBADMSG, "malformed chunk row: key={}:{}", file_id_, index);
    add_chunk({index, *std::move(chunk)}, /*is_loose=*/true);
  }
  return {};
}

void BlockBuilder::add_chunk(BlockChunk chunk, bool is_loose) {
  if (is_loose) loose_indexes_.push_back(chunk.index);
  pending_extent_count_ += chunk.row.extents.get_extents().size();
  pending_chunks_.push_back(std::move(chunk));
  if (is_pending_block_full()) write_pending_block();
}

bool BlockBuilder::is_pending_block_full() const {
  return pending_extent_count_ >= (is_fragment_group(pending_chunks_.front().row.group)
                                       ? options_.fragment_block_extent_count
                                       : options_.block_extent_count);
}

void BlockBuilder::write_pending_block() {
  if (pending_chunks_.empty()) return;
  const bool is_full = is_pending_block_full();
  const std::vector<BlockChunk> chunks = std::exchange(pending_chunks_, {});
  const std::vector<uint64_t> loose_indexes = std::exchange(loose_indexes_, {});
  const size_t extent_count = std::exchange(pending_extent_count_, 0);
  if (!is_full && loose_indexes.size() == chunks.size() &&
      chunks.size() < options_.min_chunk_count) {
    return;
  }
  SEAMFS_COVER("store.packed_block");
  std::string body = encode_block(chunks);
  const auto decoded = decode_block(body);
  SEAMFS_CHECK(decoded && is_exact_copy(*decoded, chunks), "file_id={} first_chunk_index={}",
               file_id_, chunks.front().index);
  const BlockHeader header{.index_span = chunks.back().index - chunks.front().index,
                           .body_id = next_body_id_++,
                           .body_bytes = body.size(),
                           .chunk_count = chunks.size(),
                           .is_full = is_full,
                           .last_key = {file_id_, chunks.back().index}};
  changes_[encode_header_key(header.last_key)] = encode_to_string(header);
  changes_[encode_body_key(header.body_id)] = std::move(body);
  for (const uint64_t index : loose_indexes) changes_[encode_chunk_key({file_id_, index})].clear();
  changed_end_ = std::max(changed_end_, header.get_end());
  work_count_ += extent_count;
}

}  // namespace seamfs::store
