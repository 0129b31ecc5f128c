#pragma once

#include <string_view>

#include "server/store/index/index_table.h"

// How blocks and loose chunk rows share the index. A loose row shadows the row that a block has for
// its key. The key ranges of blocks are disjoint, and each lies in one domain.

namespace seamfs::store {

// The value of a loose row that stands for no row. No ChunkRow is this short.
inline constexpr std::string_view kTombstone{"\0", 1};

// The key is that of the block's last chunk.
struct BlockHeader {
  uint64_t index_span = 0;  // From the first chunk to the last.
  uint64_t body_id = 0;     // The secondary key of the encoded block, which never changes.
  uint64_t body_bytes = 0;
  uint64_t chunk_count = 0;
  bool is_full = false;
  RowKey last_key;  // Not stored.

  static auto tie_fields(auto& self) {
    return std::tie(self.index_span, self.body_id, self.body_bytes, self.chunk_count, self.is_full);
  }
  [[nodiscard]] RowKey get_begin() const {
    return {last_key.primary, last_key.secondary - index_span};
  }
  [[nodiscard]] RowKey get_end() const { return last_key.get_successor(); }
};

inline std::string encode_chunk_key(RowKey key) { return encode_row_key(TableTag::kChunks, key); }
inline std::string encode_header_key(RowKey key) {
  return encode_row_key(TableTag::kBlockHeaders, key);
}
inline std::string encode_body_key(uint64_t body_id) {
  return encode_row_key(TableTag::kBlockBodies, {0, body_id});
}

// A domain is 2^32 chunk indexes of one file ID: a whole file, or the stripes of one session.
// Returns the end of the domain that has the keys just below `end`.
inline RowKey round_up_to_domain(RowKey end) {
  const uint64_t last_index = (end.secondary - 1) | UINT32_MAX;
  return end.secondary == 0 ? end : RowKey{end.primary, std::max(last_index, last_index + 1)};
}
inline RowKey get_domain_begin(RowKey key) { return {key.primary, key.secondary >> 32 << 32}; }

// Returns the first or, with kLast, the last header whose key is in [begin, end).
inline Result<std::optional<BlockHeader>> find_block_header(RowSource source, IndexQuery::Kind kind,
                                                            RowKey begin, RowKey end) {
  const Result<IndexRows> rows = source({kind, encode_header_key(begin), encode_header_key(end)});
  SEAMFS_RETURN_IF_ERROR(rows);
  if (rows->empty()) return std::nullopt;
  const RowKey key = decode_row_key(rows->front().key);
  std::optional<BlockHeader> header = decode_from_string<BlockHeader>(rows->front().value);
  if (!header) {
    return make_error(EBADMSG, "malformed block header: key={}:{}", key.primary, key.secondary);
  }
  header->last_key = key;
  return header;
}

}  // namespace seamfs::store
