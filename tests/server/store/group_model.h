#pragma once

#include <map>
#include <vector>

#include "server/store/store.h"

namespace seamfs {

// A byte and its writer (1 to 255), or 0 for a hole.
using Cell = uint16_t;

// The reference for one group of a Store: a plain array for each chunk.
struct GroupModel {
  static constexpr uint64_t kWindowBytes = 96 * kKiB;
  // Returns the only part of a chunk that may be written: the start of an even chunk and the
  // end of an odd one.
  static ByteRange get_window(uint64_t chunk_index);

  struct Chunk {
    Version version;
    std::vector<Cell> cells = std::vector<Cell>(kWindowBytes);
  };
  struct File {
    uint64_t size_floor = 0;
    int64_t modification_time_ns = 0;
    std::map<uint64_t, Chunk> chunks;
  };

  void apply_mutation(const Mutation& mutation);
  void delete_files(const RangeSet& inodes);
  [[nodiscard]] std::vector<FileState> list_files() const;
  // Returns an empty chunk if there is none.
  [[nodiscard]] const Chunk& get_chunk(InodeId inode, uint64_t chunk_index) const;

  Version version;
  std::string metadata;
  std::map<InodeId, File> files;
};

// Writes `extents` into `cells`, whose first element is at file offset `offset`.
void write_cells(const ExtentList& extents, const std::vector<SessionId>& writers, uint64_t offset,
                 std::vector<Cell>& cells);

}  // namespace seamfs
