#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/store/catalog/chunk_table.h"

// The encoding of many chunk rows of one file ID as a block. It is exact for any extents, and short
// for those of writers that interleave records of one size. See docs/internals/storage.md.

namespace seamfs::store {

struct BlockChunk {
  uint64_t index = 0;
  ChunkRow row;  // Not paged.
};

// `chunks` ascend. Omits the checksums that are in trailers. The first byte is not 0.
std::string encode_block(std::span<const BlockChunk> chunks);
// Returns nothing if `input` is malformed. The extents take most of the time.
std::optional<std::vector<BlockChunk>> decode_block(std::string_view input,
                                                    bool omits_extents = false);
// True if `decoded` has all of `chunks` that a block must keep.
bool is_exact_copy(std::span<const BlockChunk> decoded, std::span<const BlockChunk> chunks);

}  // namespace seamfs::store
