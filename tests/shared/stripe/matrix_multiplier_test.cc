#include "shared/stripe/matrix_multiplier.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <random>
#include <vector>

#include "shared/stripe/erasure_code.h"

namespace seamfs::stripe {
namespace {

using Bytes = std::vector<unsigned char>;

std::vector<unsigned char*> list_pointers(std::vector<Bytes>& arrays) {
  std::vector<unsigned char*> pointers(arrays.size());
  std::ranges::transform(arrays, pointers.begin(), [](Bytes& bytes) { return bytes.data(); });
  return pointers;
}

TEST(MatrixMultiplierTest, EqualsBytewiseMultiplicationAndWritesNothingBeyondTheLength) {
  constexpr size_t kArrayBytes = 320;
  std::minstd_rand engine(1);
  const auto generate_bytes = [&engine](size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, [&engine] { return engine() >> 8; });
    return bytes;
  };
  for (size_t length = 1; length < kArrayBytes; ++length) {
    const size_t source_count = 1 + engine() % kMaxDataCount;
    const size_t row_count = 1 + engine() % kMaxParityCount;
    Bytes coefficients = generate_bytes(row_count * source_count);
    std::vector<Bytes> inputs(source_count);
    for (Bytes& input : inputs) input = generate_bytes(length);
    std::vector<Bytes> outputs(row_count, generate_bytes(kArrayBytes));

    std::vector<Bytes> expected = outputs;
    for (size_t row = 0; row < row_count; ++row) {
      std::fill_n(expected[row].begin(), length, 0);
      for (size_t source = 0; source < source_count; ++source) {
        for (size_t position = 0; position < length; ++position) {
          expected[row][position] ^=
              gf_mul(coefficients[row * source_count + source], inputs[source][position]);
        }
      }
    }
    MatrixMultiplier(coefficients, source_count)
        .multiply_bytes(length, list_pointers(inputs).data(), list_pointers(outputs).data());
    ASSERT_EQ(outputs, expected) << "length=" << length;
  }
}

}  // namespace
}  // namespace seamfs::stripe
