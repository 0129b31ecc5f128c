#pragma once

#include <bitset>
#include <ostream>
#include <vector>

#include "shared/common/strided_range.h"
#include "simulation/runtime/random.h"

namespace seamfs {

inline void PrintTo(const ByteRange& range, std::ostream* output) {
  *output << "[" << range.begin << ", " << range.end << ")";
}

// A set of offsets in a small window of a file, with one bit for each byte.
class ByteModel {
 public:
  static constexpr uint64_t kSize = 256;

  explicit ByteModel(uint64_t base) : base_(base) {}
  ByteModel(uint64_t base, const StridedRange& pattern) : base_(base) {
    for (uint64_t index = 0; index < pattern.count; ++index) {
      const uint64_t begin = pattern.offset + index * pattern.stride;
      assign({begin, begin + pattern.length}, true);
    }
  }

  void assign(ByteRange range, bool value) {
    range = range.intersect({base_, base_ + kSize});
    for (uint64_t offset = range.begin; offset < range.end; ++offset) bits_[offset - base_] = value;
  }
  [[nodiscard]] ByteModel intersect(ByteModel other) const {
    other.bits_ &= bits_;
    return other;
  }
  void merge(const ByteModel& other) { bits_ |= other.bits_; }

  // Returns the maximal runs of offsets in `window` whose membership equals `value`.
  [[nodiscard]] std::vector<ByteRange> list_runs(ByteRange window, bool value = true) const {
    std::vector<ByteRange> runs;
    window = window.intersect({base_, base_ + kSize});
    for (uint64_t offset = window.begin; offset < window.end; ++offset) {
      if (bits_[offset - base_] != value) continue;
      if (runs.empty() || runs.back().end != offset) runs.push_back({offset, offset});
      ++runs.back().end;
    }
    return runs;
  }
  [[nodiscard]] std::optional<ByteRange> find_first(ByteRange window) const {
    const auto runs = list_runs(window);
    return runs.empty() ? std::nullopt : std::optional(runs.front());
  }
  [[nodiscard]] std::optional<uint64_t> find_first_offset(ByteRange window) const {
    const auto run = find_first(window);
    return run ? std::optional(run->begin) : std::nullopt;
  }
  [[nodiscard]] bool contains(ByteRange range) const { return list_runs(range, false).empty(); }

 private:
  uint64_t base_;
  std::bitset<kSize> bits_;
};

// Draws ranges and patterns inside the window of a ByteModel. The window lies at the start of
// the file, around 4 GiB, above 2 TB or at the largest offset.
class RangeGenerator : public simulation::Random {
 public:
  explicit RangeGenerator(uint64_t seed)
      : Random(seed),
        base_(choose_value<uint64_t>({0, 4 * kGiB - 100, 3000 * kGiB + generate() % kGiB,
                                      kMaxFileBytes - ByteModel::kSize})) {}

  [[nodiscard]] uint64_t get_base() const { return base_; }

  // The result may be empty.
  ByteRange draw_range() {
    const uint64_t begin = draw_integer(0, ByteModel::kSize);
    const uint64_t size = draw_integer(0, choose_value<uint64_t>({3, 20, ByteModel::kSize}));
    return {base_ + begin, base_ + std::min(begin + size, ByteModel::kSize)};
  }
  StridedRange draw_pattern() {
    const uint64_t stride =
        draw_boolean(0.5) ? choose_value<uint64_t>({12, 24}) : draw_integer(1, 60);
    const uint64_t length =
        draw_integer(1, draw_boolean(0.7) ? std::min<uint64_t>(stride, 4) : stride);
    const uint64_t offset = draw_integer(0, (ByteModel::kSize - length) / draw_integer(1, 4));
    const uint64_t max_count = (ByteModel::kSize - offset - length) / stride + 1;
    return {base_ + offset, length, stride, draw_integer(1, max_count)};
  }

 private:
  uint64_t base_;
};

}  // namespace seamfs
