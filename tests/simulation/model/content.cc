#include "simulation/model/content.h"

#include <array>
#include <cstring>

#include "simulation/runtime/random.h"

namespace seamfs::simulation {
namespace {

constexpr size_t kPeriodBytes = 1021;  // A prime, so that no page or chunk shift preserves it.
constexpr unsigned kWriteTagCount = 255;

using PatternTable = std::vector<std::array<std::byte, kPeriodBytes>>;  // Indexed by tag.

PatternTable build_patterns(bool is_positional) {
  PatternTable patterns(kWriteTagCount + 1);
  Random random(1);
  for (size_t index = 0; index < kPeriodBytes; ++index) {
    const size_t rotation = is_positional ? random.draw_index(kWriteTagCount) : 0;
    for (unsigned tag = 1; tag <= kWriteTagCount; ++tag) {
      patterns[tag].at(index) = static_cast<std::byte>(1 + (tag - 1 + rotation) % kWriteTagCount);
    }
  }
  return patterns;
}

}  // namespace

std::span<const std::byte> ContentCodec::get_pattern(uint64_t offset, Tag tag) const {
  static const PatternTable positional_patterns = build_patterns(true);
  static const PatternTable uniform_patterns = build_patterns(false);
  const PatternTable& patterns = is_positional_ ? positional_patterns : uniform_patterns;
  return std::span(patterns[tag]).subspan((offset + salt_) % kPeriodBytes);
}

std::vector<std::byte> ContentCodec::encode_bytes(ByteRange range, Tag tag) const {
  std::vector<std::byte> bytes;
  bytes.reserve(range.size());
  while (!range.empty()) {
    const auto pattern = get_pattern(range.begin, tag);
    const size_t length = std::min(pattern.size(), range.size());
    bytes.insert(bytes.end(), pattern.data(), pattern.data() + length);
    range.begin += length;
  }
  return bytes;
}

std::vector<TaggedRange> ContentCodec::decode_bytes(uint64_t offset,
                                                    std::span<const std::byte> bytes) const {
  std::vector<TaggedRange> runs;
  while (!bytes.empty()) {
    const auto value = static_cast<unsigned>(bytes[0]);
    const auto first_tag_value = static_cast<unsigned>(get_pattern(offset, 1)[0]);
    const Tag tag =
        value == 0 ? kHoleTag : 1 + (value + kWriteTagCount - first_tag_value) % kWriteTagCount;
    const auto pattern = get_pattern(offset, tag);
    size_t length = std::min(pattern.size(), bytes.size());
    if (std::memcmp(pattern.data(), bytes.data(), length) != 0) {
      length = std::ranges::mismatch(bytes, pattern).in1 - bytes.begin();
    }
    if (runs.empty() || runs.back().tag != tag) runs.push_back({{offset, offset}, tag});
    offset += length;
    runs.back().range.end = offset;
    bytes = bytes.subspan(length);
  }
  return runs;
}

}  // namespace seamfs::simulation
