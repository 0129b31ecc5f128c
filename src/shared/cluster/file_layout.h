#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "shared/common/strided_range.h"
#include "shared/protocol/common.pb.h"

namespace seamfs {

inline constexpr uint32_t kMaxSpanShift = 16;
// The limits of a band's stride, unless it is 0. A column needs a whole chunk.
inline constexpr uint64_t kMinColumnStride = 2 * kChunkBytes;
inline constexpr uint64_t kMaxColumnStride = uint64_t{1} << 40;

constexpr bool is_valid_stride(uint64_t stride) {
  return stride == 0 || (stride >= kMinColumnStride && stride <= kMaxColumnStride);
}

// A part of a file that has either spans or columns. Band 0 always has spans.
struct Band {
  uint64_t index = 0;
  ByteRange range;
};

// The stride of the columns by band index, or 0 for spans. An entry never changes (B1).
using BandStrides = absl::flat_hash_map<uint64_t, uint64_t>;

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
  bool has_bands = false;  // Otherwise band 0 is the whole file. Requires a span_shift above 0.
  // The bands that the holder knows. Copies of the layout share them. May be null.
  std::shared_ptr<BandStrides> band_strides;
  // A server whose map is older than `creation_revision` lacks the file's WRITE_ONCE mark (M14).
  bool is_created_write_once = false;
  uint64_t access_token = 0;  // See sign_access(). 0 unless the holder has an authorization.

  [[nodiscard]] Band get_band(uint64_t offset) const;
  // Returns nothing for an unknown band.
  [[nodiscard]] std::optional<uint64_t> find_band_stride(uint64_t band_index) const;
  [[nodiscard]] std::optional<uint64_t> find_stride(uint64_t offset) const {
    return find_band_stride(get_band(offset).index);
  }
  [[nodiscard]] bool is_band_known(uint64_t offset) const {
    return find_stride(offset).has_value();
  }
  // Returns the group of the byte at `offset`. Requires is_band_known().
  [[nodiscard]] GroupId get_group(uint64_t offset) const;
  // Returns the span that contains the byte at `offset`, or its column's part of one row.
  // Requires is_band_known().
  [[nodiscard]] ByteRange get_span(uint64_t offset) const;
  // Returns all groups of the file, ascending.
  [[nodiscard]] std::vector<GroupId> list_all_groups() const;
  [[nodiscard]] bool contains_group(GroupId group) const {
    return group - first_group < group_count;
  }

  bool operator==(const FileLayout& other) const;  // Ignores `band_strides` and the token.
};

// Omits the bands that have an invalid stride.
FileLayout decode_layout(const wire::FileLayout& layout);
// Encodes no band.
void encode_layout(const FileLayout& layout, wire::FileLayout* output);
// Adds the band of `offset`, which must be known, unless it is the last band of `output`.
void encode_band(const FileLayout& layout, uint64_t offset, wire::FileLayout* output);

// Returns the fields that map spans to groups, as each group stores them with the file. Returns 0
// for a layout without spans, which a recovery derives from the chunks.
uint64_t pack_layout(const FileLayout& layout);
// Returns `layout` with the fields that pack_layout() has put into `packed`.
FileLayout unpack_layout(uint64_t packed, FileLayout layout);

// Returns the first 64 bits of an HMAC.
uint64_t compute_signature(uint64_t key, std::span<const uint64_t> fields);

// Returns `layout` with the signature that proves to a server that the manager has issued it.
// Only managers and servers know `key`.
FileLayout sign_layout(uint64_t key, FileLayout layout);

// Returns the signature that proves that the group of the file's first chunk stores `stride`.
uint64_t sign_band(uint64_t key, InodeId inode, uint64_t band_index, uint64_t stride);

// Returns the signature that proves that the manager has granted the session to its holder.
uint64_t sign_session(uint64_t key, SessionId session, Revision creation_revision);

// Returns the groups that hold a byte of `slots`, ascending. For many slots or an unknown band, it
// returns all.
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
