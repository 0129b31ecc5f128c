#pragma once

#include "shared/common/buffer.h"
#include "shared/common/result.h"
#include "shared/common/strided_range.h"
#include "shared/protocol/common.pb.h"
#include "shared/protocol/data.pb.h"
#include "shared/protocol/network.h"

namespace seamfs {

using WireExtents = google::protobuf::RepeatedPtrField<wire::Extent>;
// What an encoded extent counts toward the size of a batch, besides its payload.
inline constexpr uint64_t kExtentHeaderBytes = 64;

inline ByteRange decode_range(const wire::Range& range) { return {range.begin(), range.end()}; }
void encode_range(ByteRange range, wire::Range* output);

Error decode_error(const wire::Error& error);
void encode_error(const Error& error, wire::Error* output);

// Fails with EINVAL unless the pattern is_valid().
Result<StridedRange> decode_pattern(const wire::StridedRange& pattern);
void encode_pattern(const StridedRange& pattern, wire::StridedRange* output);

Result<LeaseRegion> decode_region(const wire::Lease& lease);
void encode_region(const LeaseRegion& region, wire::Lease* output);

void encode_extent(const Extent& extent, wire::Extent* output);
// Appends the descriptions of `extents` to `output` and their bytes to `payload`.
void encode_extents(const ExtentList& extents, WireExtents* output, BufferList& payload);

inline uint64_t get_payload_bytes(const wire::Extent& extent) {
  return extent.has_reference() ? 0 : extent.length();
}

// Returns the extents of a flush, replication or fragment frame whose checksums are valid.
std::vector<VerifiedSlice> verify_slices(std::span<const std::byte> encoded_header,
                                         const Buffer& payload);

// Cuts the payload of a received frame into extents, without copying.
class PayloadReader {
 public:
  // The checksums of `verified_slices` are not computed again.
  explicit PayloadReader(Buffer payload, std::vector<VerifiedSlice> verified_slices = {})
      : payload_(std::move(payload)), verified_slices_(std::move(verified_slices)) {}

  // Consumes the bytes of `descriptions`, also on failure. Fails with EINVAL unless they are
  // present, ascending, disjoint, of valid size and in one chunk, and with EBADMSG on a checksum
  // mismatch.
  Result<ExtentList> read_extents(const WireExtents& descriptions);

 private:
  [[nodiscard]] bool is_verified(const VerifiedSlice& slice) const;

  Buffer payload_;
  std::vector<VerifiedSlice> verified_slices_;
  uint64_t position_ = 0;
};

inline bool contains_value(const google::protobuf::RepeatedPtrField<wire::Range>& ranges,
                           uint64_t value) {
  return std::ranges::any_of(ranges, [value](const wire::Range& range) {
    return range.begin() <= value && value < range.end();
  });
}

}  // namespace seamfs
