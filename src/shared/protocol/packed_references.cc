#include "shared/protocol/packed_references.h"

#include <bit>
#include <cstring>

#include "shared/protocol/conversions.h"

namespace seamfs {
namespace {

struct PackedReference {
  uint64_t offset = 0;
  uint64_t stripe = 0;
  uint32_t set = 0;
  uint32_t holder = 0;
  uint32_t fragment_index = 0;
  uint32_t position = 0;
  uint32_t stored_bytes = 0;
  uint32_t skipped_bytes = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;
};

struct PackedReply {
  PackedReference reference;
  uint64_t request_id = 0;
  uint64_t lookup_lease_ms = 0;
};

static_assert(std::endian::native == std::endian::little && sizeof(PackedReference) == 48 &&
              sizeof(PackedReply) == 64);

PackedReference pack_reference(const Extent& extent) {
  SEAMFS_CHECK(extent.is_reference(), "offset={}", extent.offset);
  const auto& [stripe, set, holder, fragment_index, position, stored_bytes, skipped_bytes, length] =
      extent.reference;
  return {extent.offset, stripe,       set,           holder, fragment_index,
          position,      stored_bytes, skipped_bytes, length, extent.checksum};
}

StripeReference unpack_reference(const PackedReference& entry) {
  return {entry.stripe,   entry.set,          entry.holder,        entry.fragment_index,
          entry.position, entry.stored_bytes, entry.skipped_bytes, entry.length};
}

}  // namespace

std::string pack_references(const ExtentList& references) {
  std::string packed;
  packed.reserve(references.size() * sizeof(PackedReference));
  for (const Extent& extent : references) {
    const PackedReference entry = pack_reference(extent);
    packed.append(reinterpret_cast<const char*>(&entry), sizeof(entry));
  }
  return packed;
}

Status unpack_references(std::string_view packed, ExtentList& extents) {
  if (packed.empty()) return {};
  if (!extents.empty() || packed.size() % sizeof(PackedReference) != 0) {
    return make_error(EINVAL, "invalid packed references: byte_count={} other_extent_count={}",
                      packed.size(), extents.size());
  }
  extents.reserve(packed.size() / sizeof(PackedReference));
  size_t chunk_count = 0;
  ByteRange allowed;  // The rest of the current chunk.
  for (; !packed.empty(); packed.remove_prefix(sizeof(PackedReference))) {
    PackedReference entry;
    std::memcpy(&entry, packed.data(), sizeof(entry));
    const StripeReference reference = unpack_reference(entry);
    if (entry.offset >= allowed.end) {
      allowed = get_chunk_range(get_chunk_index(entry.offset));
      ++chunk_count;
    }
    const ByteRange range{entry.offset, entry.offset + entry.length};
    if (!reference.is_valid() || range.empty() || range.end > kMaxFileBytes ||
        !allowed.contains(range) || chunk_count > kMaxChunksPerMutation) {
      return make_error(EINVAL, "invalid packed reference: offset={} length={} chunk_count={}",
                        entry.offset, entry.length, chunk_count);
    }
    allowed.begin = range.end;
    extents.push_back({entry.offset, {}, entry.checksum, reference});
  }
  return {};
}

void append_packed_reply(uint64_t request_id, const Extent& reference, uint32_t lookup_lease_ms,
                         wire::ReadReply& output) {
  const PackedReply entry{pack_reference(reference), request_id, lookup_lease_ms};
  output.mutable_packed_replies()->append(reinterpret_cast<const char*>(&entry), sizeof(entry));
}

void visit_unpacked_responses(const wire::DataResponse& response,
                              absl::FunctionRef<void(const wire::DataResponse&)> visit) {
  std::string_view packed = response.read().packed_replies();
  if (packed.empty()) return visit(response);
  wire::DataResponse unpacked;
  unpacked.set_group(response.group());
  unpacked.set_lease_epoch(response.lease_epoch());
  unpacked.set_inode(response.inode());
  wire::Extent* extent = unpacked.mutable_read()->add_extents();
  for (; packed.size() >= sizeof(PackedReply); packed.remove_prefix(sizeof(PackedReply))) {
    PackedReply entry;
    std::memcpy(&entry, packed.data(), sizeof(entry));
    const PackedReference& reference = entry.reference;
    encode_extent({reference.offset, {}, reference.checksum, unpack_reference(reference)}, extent);
    unpacked.set_request_id(entry.request_id);
    unpacked.mutable_read()->set_lookup_lease_ms(entry.lookup_lease_ms);
    visit(unpacked);
  }
}

}  // namespace seamfs
