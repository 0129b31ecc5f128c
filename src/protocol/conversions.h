#pragma once

#include "common/buffer.h"
#include "common/result.h"
#include "common/strided_range.h"
#include "protocol/common.pb.h"
#include "protocol/data.pb.h"

namespace seamfs {

using WireExtents = google::protobuf::RepeatedPtrField<wire::Extent>;

inline ByteRange decode_range(const wire::Range& range) { return {range.begin(), range.end()}; }
void encode_range(ByteRange range, wire::Range* output);

Error decode_error(const wire::Error& error);
void encode_error(const Error& error, wire::Error* output);

// Fails with EINVAL unless the pattern is_valid().
Result<StridedRange> decode_pattern(const wire::StridedRange& pattern);
void encode_pattern(const StridedRange& pattern, wire::StridedRange* output);

Result<LeaseRegion> decode_region(const wire::Lease& lease);
void encode_region(const LeaseRegion& region, wire::Lease* output);

// Appends the descriptions of `extents` to `output` and their bytes to `payload`.
void encode_extents(const ExtentList& extents, WireExtents* output, BufferList& payload);

// Cuts the payload of a received frame into extents, without copying.
class PayloadReader {
 public:
  explicit PayloadReader(Buffer payload) : payload_(std::move(payload)) {}

  // Consumes the bytes of `descriptions`, also on failure. Fails with EINVAL unless they are
  // present, ascending, disjoint, of valid size and in one chunk, and with EBADMSG on a checksum
  // mismatch.
  Result<ExtentList> read_extents(const WireExtents& descriptions);

 private:
  Buffer payload_;
  uint64_t position_ = 0;
};

}  // namespace seamfs
