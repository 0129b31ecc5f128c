#include "shared/stripe/erasure_code.h"

#include <isa-l/erasure_code.h>

#include <algorithm>
#include <array>
#include <random>

#include "shared/stripe/matrix_multiplier.h"

namespace seamfs::stripe {
namespace {

using Matrix = std::vector<unsigned char>;  // Row-major, with one column for each source.

unsigned char* to_library_pointer(const std::byte* bytes) {
  return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes));
}

// A row does not depend on the number of rows, so a stripe's parity count is not needed.
Matrix make_generator_matrix(size_t data_count) {
  const size_t row_count = data_count + kMaxParityCount;
  Matrix matrix(row_count * data_count);
  gf_gen_cauchy1_matrix(matrix.data(), row_count, data_count);
  return matrix;
}

// Returns `range` of the product of `rows` and `sources`, one buffer for each row.
BufferList multiply_fragments(std::span<unsigned char> rows, std::span<const ExtentList> sources,
                              ByteRange range) {
  static constexpr std::array<std::byte, kMaxExtentBytes> kZeros{};
  const size_t row_count = rows.size() / sources.size();
  SEAMFS_CHECK(sources.size() <= kMaxDataCount && row_count <= kMaxParityCount,
               "source_count={} row_count={}", sources.size(), row_count);
  MatrixMultiplier multiplier(rows, sources.size());
  BufferList results(row_count);
  for (Buffer& result : results) result = Buffer::allocate(range.size());

  std::array<size_t, kMaxDataCount> cursors{};
  std::array<unsigned char*, kMaxDataCount> inputs{};
  std::array<unsigned char*, kMaxParityCount> outputs{};
  for (uint64_t position = range.begin; position < range.end;) {
    uint64_t end = std::min(range.end, position + kZeros.size());
    for (size_t index = 0; index < sources.size(); ++index) {
      const ExtentList& extents = sources[index];
      size_t& cursor = cursors[index];
      while (cursor < extents.size() && extents[cursor].get_range().end <= position) ++cursor;
      if (cursor == extents.size()) {
        inputs[index] = to_library_pointer(kZeros.data());
        continue;
      }
      const Extent& extent = extents[cursor];
      SEAMFS_CHECK(extent.offset <= position, "source {} has a gap at {}", index, position);
      inputs[index] = to_library_pointer(extent.data.data() + (position - extent.offset));
      end = std::min(end, extent.get_range().end);
    }
    for (size_t row = 0; row < row_count; ++row) {
      outputs[row] = to_library_pointer(results[row].data() + (position - range.begin));
    }
    multiplier.multiply_bytes(end - position, inputs.data(), outputs.data());
    position = end;
  }
  return results;
}

}  // namespace

Result<FragmentShape> decode_shape(const wire::FragmentShape& shape) {
  const FragmentShape result{shape.index(), shape.data_count(), shape.parity_count()};
  if (result.data_count == 0 || result.data_count > kMaxDataCount || result.parity_count == 0 ||
      result.parity_count > kMaxParityCount || result.index >= result.get_width()) {
    return make_error(EINVAL, "invalid fragment: index={} data_count={} parity_count={}",
                      result.index, result.data_count, result.parity_count);
  }
  return result;
}

void encode_shape(FragmentShape shape, wire::FragmentShape* output) {
  output->set_index(shape.index);
  output->set_data_count(shape.data_count);
  output->set_parity_count(shape.parity_count);
}

BufferList compute_parity(std::span<const ExtentList> data_fragments, uint32_t parity_count) {
  uint64_t length = 0;
  for (const ExtentList& fragment : data_fragments) {
    length = std::max<uint64_t>(length, count_bytes(fragment));
  }
  const size_t data_count = data_fragments.size();
  Matrix generator = make_generator_matrix(data_count);
  return multiply_fragments(
      std::span(generator).subspan(data_count * data_count, parity_count * data_count),
      data_fragments, {0, length});
}

std::vector<uint8_t> compute_decoding_coefficients(std::span<const uint32_t> source_indexes,
                                                   uint32_t index) {
  const size_t data_count = source_indexes.size();
  SEAMFS_CHECK(index < data_count + kMaxParityCount, "data_count={} index={}", data_count, index);
  const Matrix generator = make_generator_matrix(data_count);
  Matrix source_rows;
  for (const uint32_t source_index : source_indexes) {
    const auto row = std::span(generator).subspan(source_index * data_count, data_count);
    source_rows.insert(source_rows.end(), row.begin(), row.end());
  }
  Matrix inverse(source_rows.size());
  SEAMFS_CHECK(gf_invert_matrix(source_rows.data(), inverse.data(), data_count) == 0,
               "the source indexes are not distinct");
  Matrix row(data_count);
  for (size_t column = 0; column < data_count; ++column) {
    for (size_t term = 0; term < data_count; ++term) {
      row[column] ^=
          gf_mul(generator[index * data_count + term], inverse[term * data_count + column]);
    }
  }
  return row;
}

Buffer add_product(const ExtentList& sum, uint8_t coefficient, const ExtentList& fragment,
                   uint64_t byte_count) {
  Matrix row{1, coefficient};
  return multiply_fragments(row, std::array{sum, fragment}, {0, byte_count}).front();
}

// Each half of the result is a sum of the fragment's blocks, with pseudorandom coefficients.
Buffer compute_signature(const ExtentList& fragment) {
  constexpr size_t kTableBytesPerCoefficient = 32;
  constexpr size_t kRowCount = 2;
  constexpr size_t kBlockBytes = kSignatureBytes / kRowCount;
  constexpr size_t kBlockCount = kMaxFragmentBytes / kBlockBytes;
  static Matrix tables = [] {
    Matrix rows(kRowCount * kBlockCount);
    std::minstd_rand generator;  // Its sequence is part of the wire format.
    for (unsigned char& coefficient : rows) coefficient = 1 + generator() % 255;
    Matrix result(rows.size() * kTableBytesPerCoefficient);
    ec_init_tables(kBlockCount, kRowCount, rows.data(), result.data());
    return result;
  }();
  Buffer signature = Buffer::allocate(kSignatureBytes);
  std::ranges::fill(signature.get_mutable_bytes(), std::byte{});
  for (const Extent& extent : fragment) {
    const ByteRange range = extent.get_range();
    SEAMFS_CHECK(range.end <= kMaxFragmentBytes, "fragment_bytes={}", range.end);
    for (uint64_t position = range.begin, length = 0; position < range.end; position += length) {
      const uint64_t block_offset = position % kBlockBytes;
      length = std::min(range.end - position, kBlockBytes - block_offset);
      unsigned char* output = to_library_pointer(signature.data() + block_offset);
      std::array<unsigned char*, kRowCount> outputs{output, output + kBlockBytes};
      ec_encode_data_update(length, kBlockCount, kRowCount, position / kBlockBytes, tables.data(),
                            to_library_pointer(extent.data.data() + (position - range.begin)),
                            outputs.data());
    }
  }
  return signature;
}

Buffer reconstruct_range(std::span<const ExtentList> sources,
                         std::span<const uint32_t> source_indexes, uint32_t index,
                         ByteRange range) {
  SEAMFS_CHECK(source_indexes.size() == sources.size(), "source_count={}", sources.size());
  Matrix row = compute_decoding_coefficients(source_indexes, index);
  return multiply_fragments(row, sources, range).front();
}

}  // namespace seamfs::stripe
