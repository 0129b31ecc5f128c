#pragma once

#include "shared/cluster/cluster_map.h"
#include "shared/common/strided_range.h"

namespace seamfs {

// The immutable attributes of a file that locate its chunks.
struct FileLayout {
  InodeId inode = 0;
  uint32_t group_count = 0;
  Revision creation_revision = 0;
  uint64_t creation_signature = 0;

  // Returns the group of the byte at `offset`.
  [[nodiscard]] GroupId get_group(uint64_t offset) const {
    return get_chunk_group(inode, group_count, get_chunk_index(offset));
  }
};

// Returns the groups that hold a byte of `slots`, ascending. For many slots, it returns all.
std::vector<GroupId> list_groups(const FileLayout& layout, const StridedRange& slots);

// Returns the part of `range` that is in the chunk of range.begin.
constexpr ByteRange get_first_piece(ByteRange range) {
  return range.intersect(get_chunk_range(get_chunk_index(range.begin)));
}

// Calls `visit` with each non-empty part of `range` that is in one chunk, ascending.
template <typename Visitor>
void for_each_piece(ByteRange range, Visitor visit) {
  while (!range.empty()) {
    const ByteRange piece = get_first_piece(range);
    visit(piece);
    range.begin = piece.end;
  }
}

}  // namespace seamfs
