// The encoding of an ExtentMap in index rows. See docs/internals/storage.md.
#include "server/store/catalog/extent_map.h"

namespace seamfs::store {
namespace {

// Added to the count of extents, which in formats 1 to 3 is at most kChunkBytes.
constexpr uint64_t kFormat4CountOffset = kChunkBytes + 1;

// Each extent begins with these. A later format can add fields under further bits.
enum ExtentFlag : uint8_t {
  kIsReference = 1,
  kIsCropped = 2,     // Otherwise all stored bytes are visible.
  kHasWriter = 4,     // Otherwise it is the session in the stripe's ID.
  kChangesEpoch = 8,  // Otherwise it has the epoch of the previous extent.
  kIsUnverified = 16,
  kHasTrailer = 32,
  kFlagLimit = 64,
};

// Reads varints, and remembers whether all were valid.
class FieldReader {
 public:
  explicit FieldReader(std::string_view& input) : input_(input) {}

  uint64_t read_field(uint64_t max_value = UINT64_MAX) {
    uint64_t value = 0;
    is_valid_ = is_valid_ && decode_value(input_, value) && value <= max_value;
    return value;
  }
  [[nodiscard]] bool is_valid() const { return is_valid_; }

 private:
  std::string_view& input_;
  bool is_valid_ = true;
};

void read_reference(FieldReader& reader, ExtentLocation& extent) {
  extent.stripe = reader.read_field();
  extent.set = reader.read_field(kMaxStripeSetCount);
  extent.holder = reader.read_field(UINT32_MAX);
  extent.fragment_index = reader.read_field(kMaxDataCount);
  extent.position = reader.read_field(kMaxFragmentBytes);
}

ExtentLocation read_format3_extent(FieldReader& reader) {
  ExtentLocation extent;
  extent.offset = reader.read_field(kChunkBytes);
  if (extent.offset == kChunkBytes) {
    extent.version.epoch = reader.read_field();
    extent.version.sequence = reader.read_field(UINT32_MAX) << 32;
    extent.version.sequence |= reader.read_field(UINT32_MAX);
    extent.offset = reader.read_field(kChunkBytes);
  }
  extent.length = reader.read_field(kMaxExtentBytes);
  extent.skipped_bytes = reader.read_field(kMaxExtentBytes);
  extent.stored_bytes = reader.read_field(kMaxExtentBytes);
  extent.checksum = reader.read_field(UINT32_MAX);
  extent.address = reader.read_field();
  extent.writer = reader.read_field();
  if (extent.is_reference()) read_reference(reader, extent);
  return extent;
}

ExtentLocation read_extent(FieldReader& reader, const ExtentLocation& previous) {
  const uint64_t flags = reader.read_field(kFlagLimit - 1);
  ExtentLocation extent{.version = remove_unverified_mark(previous.version)};
  const uint64_t previous_end = previous.get_range().end;
  extent.offset = previous_end + reader.read_field(kChunkBytes - previous_end);
  extent.length = extent.stored_bytes = reader.read_field(kMaxExtentBytes);
  if ((flags & kIsCropped) != 0) {
    extent.skipped_bytes = reader.read_field(kMaxExtentBytes);
    extent.stored_bytes = reader.read_field(kMaxExtentBytes);
  }
  extent.has_trailer = (flags & kHasTrailer) != 0;
  extent.checksum = reader.read_field(UINT32_MAX);
  if ((flags & kChangesEpoch) != 0) extent.version.epoch = reader.read_field();
  extent.version.sequence += decode_zigzag(reader.read_field());
  if ((flags & kIsUnverified) != 0) extent.version = mark_as_unverified(extent.version);
  if ((flags & kIsReference) != 0) {
    read_reference(reader, extent);
  } else {
    extent.address = reader.read_field();
  }
  extent.writer = (flags & kHasWriter) != 0 ? reader.read_field() : extent.stripe >> 32;
  return extent;
}

void append_extent(const ExtentLocation& extent, const ExtentLocation& previous, Encoder& output) {
  const bool is_cropped = extent.length != extent.stored_bytes;
  const bool has_writer = extent.writer != extent.stripe >> 32;
  const bool changes_epoch = extent.version.epoch != previous.version.epoch;
  output.append_varint((extent.is_reference() ? kIsReference : 0) | (is_cropped ? kIsCropped : 0) |
                       (has_writer ? kHasWriter : 0) | (changes_epoch ? kChangesEpoch : 0) |
                       (is_unverified(extent.version) ? kIsUnverified : 0) |
                       (extent.has_trailer ? kHasTrailer : 0));
  output.append_varint(extent.offset - previous.get_range().end);
  output.append_varint(extent.length);
  if (is_cropped) {
    output.append_varint(extent.skipped_bytes);
    output.append_varint(extent.stored_bytes);
  }
  output.append_varint(extent.checksum);
  if (changes_epoch) output.append_varint(extent.version.epoch);
  output.append_varint(encode_zigzag(remove_unverified_mark(extent.version).sequence -
                                     remove_unverified_mark(previous.version).sequence));
  if (extent.is_reference()) {
    output.append_varint(extent.stripe);
    output.append_varint(extent.set);
    output.append_varint(extent.holder);
    output.append_varint(extent.fragment_index);
    output.append_varint(extent.position);
  } else {
    output.append_varint(extent.address);
  }
  if (has_writer) output.append_varint(extent.writer);
}

}  // namespace

void ExtentMap::encode(Encoder& output) const {
  output.append_varint(extents_.size() + kFormat4CountOffset);
  ExtentLocation previous;
  for (const ExtentLocation& extent : extents_) {
    append_extent(extent, previous, output);
    previous = extent;
  }
}

bool ExtentMap::begins_with_reference(std::string_view encoded) {
  FieldReader reader(encoded);
  return reader.read_field() > kFormat4CountOffset && (reader.read_field() & kIsReference) != 0;
}

bool ExtentMap::decode(std::string_view& input) {
  FieldReader reader(input);
  uint64_t count = reader.read_field();
  const bool is_format4 = count >= kFormat4CountOffset;
  if (is_format4) count -= kFormat4CountOffset;
  if (count > input.size()) return false;
  extents_.resize(count);
  ExtentLocation previous;
  for (ExtentLocation& extent : extents_) {
    previous = extent = is_format4 ? read_extent(reader, previous) : read_format3_extent(reader);
    if (extent.get_range().end > kChunkBytes) return false;
  }
  return reader.is_valid();
}

}  // namespace seamfs::store
