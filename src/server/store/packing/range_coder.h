#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>
#include <type_traits>

#include "server/store/encoding.h"

// An adaptive binary range coder. Every code_*() method takes a value and returns it: the encoder
// writes its argument, and the decoder ignores it and returns what it reads. One function can thus
// describe a format for both directions. Part of the disk format.

namespace seamfs::store {

// The estimated probability of a 0 bit. It adapts fastest at first, because a block is short.
struct BitModel {
  uint16_t probability = 1 << 15;
  uint8_t sample_count = 0;

  void add_sample(bool bit) {
    constexpr int kMaxShift = 6;
    const int shift = std::min<int>(std::bit_width(sample_count + 1U), kMaxShift);
    if (shift < kMaxShift) ++sample_count;
    probability += bit ? -(probability >> shift) : (UINT16_MAX - probability) >> shift;
  }
};

// A number is its bit width, followed by the bits below its highest one.
struct NumberModel {
  static constexpr int kMaxModeledWidth = 6;  // The bits of larger numbers count as random.

  BitModel is_zero;
  std::array<BitModel, 64> width_tree;
  std::array<BitModel, 2 << kMaxModeledWidth> value_trees;
};

template <bool IsEncoder>
class RangeCoder {
 public:
  RangeCoder()
    requires IsEncoder
  = default;
  explicit RangeCoder(std::string_view input)
    requires(!IsEncoder)
      : bytes_(input) {
    for (int count = 0; count < 4; ++count) low_ = low_ << 8 | read_byte();
  }

  bool code_bit(BitModel& model, bool bit) {
    const uint32_t bound = (range_ >> 16) * model.probability;
    if constexpr (!IsEncoder) bit = low_ >= bound;
    if (bit) {
      narrow_range(bound, range_ - bound);
    } else {
      narrow_range(0, bound);
    }
    model.add_sample(bit);
    return bit;
  }

  // Codes the low `width` bits of `value` without a model.
  uint64_t code_bits(uint64_t value, int width) {
    uint64_t result = 0;
    while (width > 0) {
      const int count = std::min(width, 16);
      width -= count;
      const uint32_t step = range_ >> count;
      const uint32_t part = (IsEncoder ? value >> width : low_ / step) & ((1U << count) - 1);
      narrow_range(part * step, step);
      result = result << count | part;
    }
    return result;
  }

  uint64_t code_number(NumberModel& model, uint64_t value) {
    if (code_bit(model.is_zero, value == 0)) return 0;
    const auto width =
        static_cast<int>(code_tree(model.width_tree.data(), std::bit_width(value | 1) - 1, 6));
    const uint64_t high_bit = uint64_t{1} << width;
    return high_bit | (width <= NumberModel::kMaxModeledWidth
                           ? code_tree(&model.value_trees[high_bit], value, width)
                           : code_bits(value, width));
  }

  // Codes `value` by its difference from `base`, of either sign and modulo 2^64.
  uint64_t code_difference(NumberModel& model, uint64_t value, uint64_t base) {
    return base + decode_zigzag(code_number(model, encode_zigzag(value - base)));
  }

  std::string take_output()
    requires IsEncoder
  {
    for (int shift = 24; shift >= 0; shift -= 8) bytes_ += static_cast<char>(low_ >> shift);
    return std::move(bytes_);
  }
  // False once the decoder has needed bytes beyond its input.
  [[nodiscard]] bool is_valid() const { return is_valid_; }

 private:
  static constexpr uint32_t kMinRange = 1 << 24;

  uint64_t code_tree(BitModel* nodes, uint64_t value, int width) {
    uint64_t node = 1;
    for (int shift = width - 1; shift >= 0; --shift) {
      node = node << 1 | uint64_t{code_bit(nodes[node], (value >> shift & 1) != 0)};
    }
    return node - (uint64_t{1} << width);
  }

  void narrow_range(uint32_t offset, uint32_t size) {
    if constexpr (IsEncoder) {
      low_ += offset;
      if (low_ < offset) propagate_carry();
    } else {
      low_ -= offset;
    }
    for (range_ = size; range_ < kMinRange; range_ <<= 8) {
      if constexpr (IsEncoder) {
        bytes_ += static_cast<char>(low_ >> 24);
        low_ <<= 8;
      } else {
        low_ = low_ << 8 | read_byte();
      }
    }
  }

  void propagate_carry() {
    for (auto byte = bytes_.rbegin(); byte != bytes_.rend(); ++byte) {
      *byte = static_cast<char>(*byte + 1);
      if (*byte != 0) return;
    }
  }

  uint8_t read_byte() {
    is_valid_ = is_valid_ && !bytes_.empty();
    if (!is_valid_) return 0;
    const auto byte = static_cast<uint8_t>(bytes_.front());
    bytes_.remove_prefix(1);
    return byte;
  }

  std::conditional_t<IsEncoder, std::string, std::string_view> bytes_;
  uint32_t low_ = 0;  // In the decoder: the distance of the input from the range's lower end.
  uint32_t range_ = UINT32_MAX;
  bool is_valid_ = true;
};

}  // namespace seamfs::store
