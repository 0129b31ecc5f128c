#include "shared/stripe/matrix_multiplier.h"

#include <isa-l/erasure_code.h>
#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <algorithm>
#include <array>

#include "shared/stripe/erasure_code.h"

namespace seamfs::stripe {
namespace {

constexpr size_t kTableBytesPerCoefficient = 32;

#ifdef __x86_64__

// Returns the operand with which GF2P8AFFINEQB multiplies by each coefficient. Its byte 7 - i
// selects the input bits that output bit i depends on.
std::array<uint64_t, 256> make_bit_matrices() {
  std::array<uint64_t, 256> matrices{};
  for (size_t coefficient = 0; coefficient < matrices.size(); ++coefficient) {
    for (int input_bit = 0; input_bit < 8; ++input_bit) {
      const uint64_t product = gf_mul(coefficient, 1 << input_bit);
      for (int output_bit = 0; output_bit < 8; ++output_bit) {
        matrices[coefficient] |= (product >> output_bit & 1) << (8 * (7 - output_bit) + input_bit);
      }
    }
  }
  return matrices;
}

template <size_t kRowCount>
[[gnu::target("gfni,avx512f,avx512bw")]] void multiply_with_gfni(size_t length, size_t source_count,
                                                                 const uint64_t* bit_matrices,
                                                                 unsigned char* const* inputs,
                                                                 unsigned char* const* outputs) {
  constexpr size_t kVectorBytes = 64;
  for (size_t position = 0; position < length; position += kVectorBytes) {
    const __mmask64 mask = UINT64_MAX >> (kVectorBytes - std::min(length - position, kVectorBytes));
    __m512i sums[kRowCount] = {};  // NOLINT(*-avoid-c-arrays): std::array drops the alignment.
    for (size_t source = 0; source < source_count; ++source) {
      const __m512i bytes = _mm512_maskz_loadu_epi8(mask, inputs[source] + position);
#pragma GCC unroll 4
      for (size_t row = 0; row < kRowCount; ++row) {
        const auto matrix = static_cast<int64_t>(bit_matrices[row * source_count + source]);
        sums[row] ^= _mm512_gf2p8affine_epi64_epi8(bytes, _mm512_set1_epi64(matrix), 0);
      }
    }
#pragma GCC unroll 4
    for (size_t row = 0; row < kRowCount; ++row) {
      _mm512_mask_storeu_epi8(outputs[row] + position, mask, sums[row]);
    }
  }
}

#endif

}  // namespace

MatrixMultiplier::MatrixMultiplier(std::span<unsigned char> coefficients, size_t source_count)
    : source_count_(source_count), row_count_(coefficients.size() / source_count) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw")) {
    static const auto kBitMatrices = make_bit_matrices();
    bit_matrices_.reserve(coefficients.size());
    for (const unsigned char value : coefficients) bit_matrices_.push_back(kBitMatrices[value]);
    return;
  }
#endif
  tables_.resize(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(source_count_, row_count_, coefficients.data(), tables_.data());
}

void MatrixMultiplier::multiply_bytes(size_t length, unsigned char** inputs,
                                      unsigned char** outputs) {
#ifdef __x86_64__
  if (!bit_matrices_.empty()) {
    static constexpr std::array kKernels{multiply_with_gfni<1>, multiply_with_gfni<2>,
                                         multiply_with_gfni<3>, multiply_with_gfni<4>};
    static_assert(kKernels.size() == kMaxParityCount);
    return kKernels.at(row_count_ - 1)(length, source_count_, bit_matrices_.data(), inputs,
                                       outputs);
  }
#endif
  ec_encode_data(length, source_count_, row_count_, tables_.data(), inputs, outputs);
}

}  // namespace seamfs::stripe
