#pragma once

#include <map>

#include "server/store/log_store_options.h"
#include "server/store/packing/block_codec.h"
#include "server/store/packing/block_format.h"

namespace seamfs::store {

// True for an encoded ChunkRow of a fragment, or one that begins with a reference. Inline chunks
// stay loose: they are overwritten at random, and their addresses would not get shorter.
bool is_packable_row(std::string_view value);

// Computes the index changes that move loose rows and tombstones into blocks. It blocks, and needs
// no lock. Only loose rows may change between its reads and the commit of its changes, which must
// then omit the erasure of those rows.
class BlockBuilder {
 public:
  BlockBuilder(RowSource source, const PackingOptions& options, uint64_t next_body_id)
      : source_(source), options_(options), next_body_id_(next_body_id) {}

  // Packs the rows from `begin` to `end`, which are in a domain that no earlier call had. Returns
  // the key up to which it has got: less than `end` if the step's limit is reached.
  Result<RowKey> pack_range(RowKey begin, RowKey end);
  [[nodiscard]] uint64_t get_next_body_id() const { return next_body_id_; }
  [[nodiscard]] IndexBatch take_changes();

 private:
  // Merges the block with the loose rows in its range, if they are worth it.
  Status rewrite_block(const BlockHeader& header);
  // Packs loose rows that no block covers. Returns the key up to which it has got.
  Result<RowKey> pack_gap(RowKey begin, RowKey end);
  // Makes the last block before `key` pending, unless it is full.
  Status reopen_previous_block(RowKey key);
  Result<std::vector<BlockChunk>> remove_block(const BlockHeader& header);
  Status add_loose_row(const IndexRow& row);
  void add_chunk(BlockChunk chunk, bool is_loose);
  void write_pending_block();
  [[nodiscard]] bool is_pending_block_full() const;

  RowSource source_;
  const PackingOptions& options_;
  uint64_t next_body_id_;
  std::map<std::string, std::string> changes_;
  size_t work_count_ = 0;  // Extents and tombstones.

  uint64_t file_id_ = 0;
  RowKey changed_end_;  // No block that `changes_` adds or removes has this key or a later one.
  std::vector<BlockChunk> pending_chunks_;  // Of the next block.
  std::vector<uint64_t> loose_indexes_;     // Of those that come from loose rows.
  size_t pending_extent_count_ = 0;
};

}  // namespace seamfs::store
