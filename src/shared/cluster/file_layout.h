#pragma once

#include <vector>

#include "shared/common/strided_range.h"
#include "shared/protocol/common.pb.h"

namespace seamfs {

inline constexpr uint32_t kMaxSpanShift = 16;

// The immutable attributes of a file that locate its chunks. No other code maps a file to groups.
struct FileLayout {
  InodeId inode = 0;
  uint32_t group_count = 0;
  Revision creation_revision = 0;
  uint64_t signature = 0;
  GroupId first_group = 0;  // The file has `group_count` consecutive groups.
  // A span is a run of chunks that share a group. The longest has 2^span_shift chunks.
  uint32_t span_shift = 0;
  // The file starts with this many spans of one chunk, as many of two, of four and so on.
  uint32_t spans_per_size = 0;

  // Returns the group of the byte at `offset`. Any `group_count` consecutive spans are in
  // different groups.
  [[nodiscard]] GroupId get_group(uint64_t offset) const;
  // Returns the span that contains the byte at `offset`.
  [[nodiscard]] ByteRange get_span(uint64_t offset) const;
  // Returns all groups of the file, ascending.
  [[nodiscard]] std::vector<GroupId> list_all_groups() const;
  [[nodiscard]] bool contains_group(GroupId group) const {
    return group - first_group < group_count;
  }

  bool operator==(const FileLayout&) const = default;
};

FileLayout decode_layout(const wire::FileLayout& layout);
void encode_layout(const FileLayout& layout, wire::FileLayout* output);

// Returns the fields that map spans to groups, as each group stores them with the file. Returns 0
// for a layout without spans, which a recovery derives from the chunks.
uint64_t pack_layout(const FileLayout& layout);
// Returns `layout` with the fields that pack_layout() has put into `packed`.
FileLayout unpack_layout(uint64_t packed, FileLayout layout);

// Returns `layout` with the signature that proves to a server that the manager has issued it.
// Only managers and servers know `key`.
FileLayout sign_layout(uint64_t key, FileLayout layout);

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
