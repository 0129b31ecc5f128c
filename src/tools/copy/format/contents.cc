#include "tools/copy/format/contents.h"

#include <fmt/format.h>
#include <xxhash.h>
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // Selects AVX2 or AVX-512 at run time.
#endif

namespace seamfs::copy {

uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

uint64_t compute_block_checksum(const Piece& piece, const RangeSet& written, ByteRange block) {
  const std::vector<ByteRange> ranges = written.list_ranges(block);
  if (ranges.size() == 1) return compute_checksum(piece.get_string(ranges.front()));
  std::string bytes;
  for (const ByteRange range : ranges) bytes += piece.get_string(range);
  return compute_checksum(bytes);
}

Contents Contents::from_piece(const Piece& piece) {
  Contents contents{.written = piece.written};
  for (const ByteRange block : list_units(piece.written, kBlockBytes, piece.range)) {
    contents.checksums[block.begin] = compute_block_checksum(piece, piece.written, block);
  }
  return contents;
}

Contents Contents::crop(ByteRange range) const {
  Contents result;
  for (const ByteRange part : written.list_ranges(range)) result.written.insert(part);
  result.checksums.insert(checksums.lower_bound(range.begin), checksums.lower_bound(range.end));
  return result;
}

void Contents::replace(ByteRange range, const Contents& contents) {
  range = align_range(range, kBlockBytes);
  written.erase(range);
  checksums.erase(checksums.lower_bound(range.begin), checksums.lower_bound(range.end));
  insert_ranges(contents.written, written);
  checksums.insert(contents.checksums.begin(), contents.checksums.end());
}

uint64_t Contents::compute_digest() const {
  std::string text;
  for (const auto [begin, end] : written.list_ranges()) text += fmt::format("{}-{},", begin, end);
  for (const auto& [offset, checksum] : checksums) text += fmt::format("{:016x}", checksum);
  return compute_checksum(text);
}

bool Contents::is_block_contained(const Piece& piece, ByteRange block) const {
  const auto entry = checksums.find(block.begin);
  return entry == checksums.end() || entry->second == compute_block_checksum(piece, written, block);
}

RangeSet Contents::find_intact_ranges(const Piece& piece) const {
  RangeSet ranges;
  for (const ByteRange block : list_units(written, kBlockBytes, piece.range)) {
    if (!is_block_contained(piece, block)) continue;
    for (const ByteRange range : written.list_ranges(block)) ranges.insert(range);
  }
  return ranges;
}

bool is_hole(const Piece& piece, ByteRange range, bool has_exact_holes) {
  return !piece.written.overlaps(range) || (!has_exact_holes && piece.is_zero(range));
}

RangeSet find_differences(const Piece& piece, const Contents& contents, bool has_exact_holes) {
  RangeSet differences;
  for (const ByteRange block : list_units(RangeSet(piece.range), kBlockBytes, piece.range)) {
    const bool are_holes_equal =
        has_exact_holes
            ? piece.written.list_ranges(block) == contents.written.list_ranges(block)
            : std::ranges::all_of(contents.written.list_gaps(block),
                                  [&](ByteRange gap) { return is_hole(piece, gap, false); });
    if (!are_holes_equal || !contents.is_block_contained(piece, block)) differences.insert(block);
  }
  return differences;
}

}  // namespace seamfs::copy
