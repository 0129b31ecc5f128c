#pragma once

#include <span>
#include <vector>

#include "shared/common/types.h"

namespace seamfs::simulation {

// Identifies a write. Overlapping writes have different tags, so that every byte of a file
// names the write that it came from.
using Tag = uint8_t;
inline constexpr Tag kHoleTag = 0;

struct TaggedRange {
  ByteRange range;
  Tag tag = kHoleTag;

  bool operator==(const TaggedRange&) const = default;
};

// Maps tags to file bytes and back. Only a hole maps to zero.
class ContentCodec {
 public:
  // Bytes depend on their offset and on `salt`, so that misplaced bytes decode to wrong tags.
  static ContentCodec create_positional(uint64_t salt) { return {true, salt}; }
  // For files with appends, whose offsets are not known in advance.
  static ContentCodec create_uniform() { return {false, 0}; }

  [[nodiscard]] std::vector<std::byte> encode_bytes(ByteRange range, Tag tag) const;
  // Returns the maximal runs of equal tags, ascending.
  [[nodiscard]] std::vector<TaggedRange> decode_bytes(uint64_t offset,
                                                      std::span<const std::byte> bytes) const;

 private:
  ContentCodec(bool is_positional, uint64_t salt) : is_positional_(is_positional), salt_(salt) {}

  // Returns the bytes of `tag` from `offset` to the end of the pattern's period.
  [[nodiscard]] std::span<const std::byte> get_pattern(uint64_t offset, Tag tag) const;

  bool is_positional_;
  uint64_t salt_;
};

}  // namespace seamfs::simulation
