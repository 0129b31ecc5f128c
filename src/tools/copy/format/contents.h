#pragma once

#include <map>

#include "tools/copy/format/piece.h"

namespace seamfs::copy {

// XXH3 with 64 bits.
uint64_t compute_checksum(std::string_view bytes);
// Returns that of the concatenation of the `written` bytes in `block`.
uint64_t compute_block_checksum(const Piece& piece, const RangeSet& written, ByteRange block);

// The exact holes and the checksums of a part of a file. Ranges begin at the start of a block.
struct Contents {
  static Contents from_piece(const Piece& piece);

  [[nodiscard]] Contents crop(ByteRange range) const;
  // Replaces the blocks that overlap `range` by `contents`, which lies in them.
  void replace(ByteRange range, const Contents& contents);
  [[nodiscard]] uint64_t compute_digest() const;
  // True if `piece` has the recorded bytes of `block`, whatever it has in the holes.
  [[nodiscard]] bool is_block_contained(const Piece& piece, ByteRange block) const;
  // Returns the written ranges of the blocks that `piece` contains.
  [[nodiscard]] RangeSet find_intact_ranges(const Piece& piece) const;
  bool operator==(const Contents&) const = default;

  RangeSet written;
  std::map<uint64_t, uint64_t> checksums;  // By the offset of each block with written bytes.
};

// True if `piece`, which was read from a copy, has a hole at `range`. Unless the copy
// `has_exact_holes`, zeros count as a hole.
bool is_hole(const Piece& piece, ByteRange range, bool has_exact_holes);

// Returns the blocks in which `piece`, which was read from a copy, differs from `contents`.
RangeSet find_differences(const Piece& piece, const Contents& contents, bool has_exact_holes);

}  // namespace seamfs::copy
