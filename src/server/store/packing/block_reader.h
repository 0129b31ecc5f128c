#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <list>
#include <memory>
#include <mutex>

#include "server/store/packing/block_codec.h"
#include "server/store/packing/block_format.h"

namespace seamfs::store {

// Returns the chunks of a block. Fails with ENOENT if its body is gone.
Result<std::vector<BlockChunk>> read_block_chunks(RowSource source, const BlockHeader& header,
                                                  bool omits_extents = false);

// Answers index queries as if all chunk rows were loose, and caches decoded blocks. Thread-safe.
//
// Packing may commit between two of its reads. Rows only ever move into blocks, so it reads each
// key's loose row first and its block second, and cannot miss both.
class BlockReader {
 public:
  explicit BlockReader(uint64_t cache_bytes) : cache_bytes_(cache_bytes) {}

  // Without `may_block`, fails instead of decoding a block or skipping many tombstones.
  Result<IndexRows> read_rows(const IndexQuery& query, RowSource source, bool may_block);

 private:
  struct Block {
    BlockHeader header;
    std::vector<std::pair<uint64_t, std::string>> rows;  // By chunk index.
    uint64_t charged_bytes = 0;
  };
  using BlockPointer = std::shared_ptr<const Block>;
  struct Access {
    RowSource source;
    bool may_block = false;
    bool omits_extents = false;  // Then a block that is decoded is not cached.
  };

  // Both return the rows of a prefix of the query's range, and remove it from `begin` or `end`.
  Result<IndexRows> read_first_rows(Access access, RowKey& begin, RowKey end, size_t page_size);
  Result<IndexRows> read_last_rows(Access access, RowKey begin, RowKey& end, size_t page_size);
  // Returns the first `max_count` rows that blocks have in [begin, end).
  Result<IndexRows> read_packed_rows(Access access, RowKey begin, RowKey end, size_t max_count);
  // Returns the first block that overlaps [begin, end), or null.
  Result<BlockPointer> find_block(Access access, RowKey begin, RowKey end);
  Result<BlockPointer> load_block(Access access, const BlockHeader& header);
  // Returns a block that has had `key` in its range, or null.
  BlockPointer find_cached_block(RowKey key);
  void cache_block(const BlockPointer& block);

  const uint64_t cache_bytes_;
  // By body ID, so that concurrent misses decode a block once.
  std::array<std::mutex, 16> decode_mutexes_;
  std::mutex cache_mutex_;
  std::list<BlockPointer> lru_blocks_;
  // By the last key. The ranges are disjoint.
  absl::btree_map<RowKey, std::list<BlockPointer>::iterator> cached_blocks_;
  uint64_t cached_bytes_ = 0;
};

}  // namespace seamfs::store
