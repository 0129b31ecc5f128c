#include "tools/copy/format/piece.h"

#include <cstring>

#include "shared/common/result.h"

namespace seamfs::copy {

std::vector<ByteRange> list_units(const RangeSet& ranges, uint64_t unit, ByteRange window) {
  std::vector<ByteRange> units;
  while (const auto first = window.empty() ? std::nullopt : ranges.find_first(window)) {
    units.push_back(get_unit_range(first->begin, unit).intersect(window));
    window.begin = units.back().end;
  }
  return units;
}

void insert_ranges(const RangeSet& ranges, RangeSet& output) {
  for (const ByteRange range : ranges.list_ranges()) output.insert(range);
}

std::span<std::byte> Piece::get_bytes(ByteRange part) const {
  SEAMFS_CHECK(range.contains(part), "offset={} length={}", part.begin, part.size());
  return {buffer + (part.begin - range.begin), part.size()};
}

std::string_view Piece::get_string(ByteRange part) const {
  return {reinterpret_cast<const char*>(get_bytes(part).data()), part.size()};
}

bool Piece::is_zero(ByteRange part) const {
  const std::string_view bytes = get_string(part);
  return bytes.empty() || (bytes[0] == 0 && bytes.substr(1) == bytes.substr(0, bytes.size() - 1));
}

void Piece::fill_holes() const {
  for (const ByteRange hole : written.list_gaps(range)) {
    std::memset(get_bytes(hole).data(), 0, hole.size());
  }
}

}  // namespace seamfs::copy
