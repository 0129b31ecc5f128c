#pragma once

#include <span>
#include <vector>

#include "shared/common/buffer.h"
#include "shared/common/result.h"
#include "shared/protocol/stripe.pb.h"

// A systematic Reed-Solomon code with ISA-L's Cauchy matrix. Any data_count fragments determine the
// others. A fragment is a list of adjacent extents, followed by implicit zeros.

namespace seamfs::stripe {

struct FragmentShape {
  uint32_t index = 0;
  uint32_t data_count = 0;
  uint32_t parity_count = 0;

  [[nodiscard]] uint32_t get_width() const { return data_count + parity_count; }
  bool operator==(const FragmentShape&) const = default;
};

// Fails with EINVAL unless the counts are within their limits and the index is below their sum.
Result<FragmentShape> decode_shape(const wire::FragmentShape& shape);
void encode_shape(FragmentShape shape, wire::FragmentShape* output);

// Returns the parity fragments, each as long as the longest data fragment.
BufferList compute_parity(std::span<const ExtentList> data_fragments, uint32_t parity_count);

// Returns one coefficient for each of `source_indexes`, which name data_count distinct fragments.
// The sum of their products with these fragments is fragment `index`.
std::vector<uint8_t> compute_decoding_coefficients(std::span<const uint32_t> source_indexes,
                                                   uint32_t index);

// Returns the first `byte_count` bytes of `sum` + `coefficient` * `fragment`.
Buffer add_product(const ExtentList& sum, uint8_t coefficient, const ExtentList& fragment,
                   uint64_t byte_count);

// Returns a linear hash of the fragment, so that the signatures of a stripe's parity are the parity
// of the signatures of its data. It misses a difference with a probability of at most 2^-16.
inline constexpr size_t kSignatureBytes = 1024;
Buffer compute_signature(const ExtentList& fragment);

// Returns `range` of fragment `index`. `sources` hold that range of data_count distinct fragments,
// whose indexes are `source_indexes`.
Buffer reconstruct_range(std::span<const ExtentList> sources,
                         std::span<const uint32_t> source_indexes, uint32_t index, ByteRange range);

}  // namespace seamfs::stripe
