#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

StripeReference decode_reference(const wire::Extent& extent) {
  const wire::StripeReference& reference = extent.reference();
  return {reference.stripe(),         reference.set(),      reference.holder(),
          reference.fragment_index(), reference.position(), reference.stored_bytes(),
          reference.skipped_bytes(),  extent.length()};
}

}  // namespace

void encode_range(ByteRange range, wire::Range* output) {
  output->set_begin(range.begin);
  output->set_end(range.end);
}

Error decode_error(const wire::Error& error) {
  return {error.code() > 0 ? error.code() : EIO, error.message()};
}

void encode_error(const Error& error, wire::Error* output) {
  output->set_code(error.code);
  output->set_message(error.message);
}

Result<StridedRange> decode_pattern(const wire::StridedRange& pattern) {
  const StridedRange result{pattern.offset(), pattern.length(), pattern.stride(), pattern.count()};
  if (!result.is_valid()) {
    return make_error(EINVAL, "invalid pattern: offset={} length={} stride={} count={}",
                      result.offset, result.length, result.stride, result.count);
  }
  return result;
}

void encode_pattern(const StridedRange& pattern, wire::StridedRange* output) {
  output->set_offset(pattern.offset);
  output->set_length(pattern.length);
  output->set_stride(pattern.stride);
  output->set_count(pattern.count);
}

Result<LeaseRegion> decode_region(const wire::Lease& lease) {
  const auto pattern = decode_pattern(lease.pattern());
  SEAMFS_RETURN_IF_ERROR(pattern);
  LeaseRegion region{.pattern = *pattern};
  for (const auto& window : lease.windows()) region.windows.insert(decode_range(window));
  return region;
}

void encode_region(const LeaseRegion& region, wire::Lease* output) {
  encode_pattern(region.pattern, output->mutable_pattern());
  for (ByteRange window : region.windows.list_ranges()) encode_range(window, output->add_windows());
}

void encode_extent(const Extent& extent, wire::Extent* output) {
  output->set_offset(extent.offset);
  output->set_length(extent.get_length());
  output->set_checksum(extent.checksum);
  if (!extent.is_reference()) return;
  wire::StripeReference& reference = *output->mutable_reference();
  reference.set_stripe(extent.reference.stripe);
  reference.set_set(extent.reference.set);
  reference.set_holder(extent.reference.holder);
  reference.set_fragment_index(extent.reference.fragment_index);
  reference.set_position(extent.reference.position);
  reference.set_stored_bytes(extent.reference.stored_bytes);
  reference.set_skipped_bytes(extent.reference.skipped_bytes);
}

void encode_extents(const ExtentList& extents, WireExtents* output, BufferList& payload) {
  for (const Extent& extent : extents) {
    encode_extent(extent, output->Add());
    if (!extent.is_reference()) payload.push_back(extent.data);
  }
}

std::vector<VerifiedSlice> verify_slices(std::span<const std::byte> encoded_header,
                                         const Buffer& payload) {
  if (payload.empty()) return {};
  alignas(std::max_align_t) std::array<char, 16 * kKiB> arena_block;
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  auto& header = *google::protobuf::Arena::CreateMessage<wire::Envelope>(&arena);
  if (!header.ParseFromArray(encoded_header.data(), static_cast<int>(encoded_header.size())))
    return {};

  std::vector<VerifiedSlice> slices;
  uint64_t position = 0;
  const auto verify_extents = [&](const WireExtents& extents) {
    for (const wire::Extent& extent : extents) {
      if (extent.has_reference()) continue;
      if (position + extent.length() <= payload.size() && extent.length() > 0 &&
          compute_crc32c(payload.get_bytes().subspan(position, extent.length())) ==
              extent.checksum()) {
        slices.push_back({position, extent.length(), extent.checksum()});
      }
      position += extent.length();
    }
  };
  for (const auto& request : header.client_batch().requests())
    verify_extents(request.flush().extents());
  for (const auto& message : header.peer_message().batch().messages())
    verify_extents(message.extents());
  for (const auto& request : header.fragment_requests().requests())
    verify_extents(request.put().extents());
  for (const auto& response : header.fragment_responses().responses())
    verify_extents(response.extents());
  return slices;
}

bool PayloadReader::is_verified(const VerifiedSlice& slice) const {
  const auto entry =
      std::ranges::lower_bound(verified_slices_, slice.position, {}, &VerifiedSlice::position);
  return entry != verified_slices_.end() && *entry == slice;
}

Result<ExtentList> PayloadReader::read_extents(const WireExtents& descriptions) {
  uint64_t position = position_;
  for (const auto& description : descriptions) position_ += get_payload_bytes(description);
  if (descriptions.empty()) return ExtentList{};
  if (position_ > payload_.size()) {
    return make_error(EINVAL, "extents need {} payload bytes, the frame has {}", position_,
                      payload_.size());
  }

  ExtentList extents;
  extents.reserve(descriptions.size());
  ByteRange allowed = get_chunk_range(get_chunk_index(descriptions[0].offset()));
  for (const auto& description : descriptions) {
    const ByteRange range{description.offset(), description.offset() + description.length()};
    if (range.empty() || range.size() > kMaxExtentBytes || range.end > kMaxFileBytes ||
        !allowed.contains(range)) {
      return make_error(EINVAL, "invalid extent: offset={} length={}", description.offset(),
                        description.length());
    }
    allowed.begin = range.end;
    if (description.has_reference()) {
      extents.push_back({range.begin, {}, description.checksum(), decode_reference(description)});
      if (extents.back().reference.is_valid()) continue;
      return make_error(EINVAL, "invalid stripe reference: offset={} length={}", range.begin,
                        range.size());
    }
    extents.push_back(
        {range.begin, payload_.slice(position, range.size()), description.checksum()});
    if (!is_verified({position, range.size(), description.checksum()}) &&
        !extents.back().has_valid_checksum()) {
      return make_error(EBADMSG, "checksum mismatch: offset={} length={}", range.begin,
                        range.size());
    }
    position += range.size();
  }
  return extents;
}

}  // namespace seamfs
