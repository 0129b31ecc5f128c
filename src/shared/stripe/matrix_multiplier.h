#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

namespace seamfs::stripe {

// Multiplies byte arrays by a matrix over ISA-L's GF(2^8): with GFNI and AVX-512 where the
// processor has them, which ISA-L 2.30 does not use, and with ISA-L otherwise.
class MatrixMultiplier {
 public:
  // `coefficients` is row-major, with `source_count` columns and 1 to kMaxParityCount rows.
  MatrixMultiplier(std::span<unsigned char> coefficients, size_t source_count);

  // Reads `length` bytes of one input for each column, and writes one output for each row.
  void multiply_bytes(size_t length, unsigned char** inputs, unsigned char** outputs);

 private:
  size_t source_count_;
  size_t row_count_;
  std::vector<uint64_t> bit_matrices_;  // For GFNI, one for each coefficient.
  std::vector<unsigned char> tables_;   // For ISA-L.
};

}  // namespace seamfs::stripe
