#include "server/fragments/service/fragment_chunks.h"

#include <algorithm>

#include "server/store/fragment_digest.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {

Result<stripe::StripeAddress> decode_address(const wire::FragmentRequest& request) {
  const stripe::StripeAddress address{request.set(), request.inode(), request.stripe()};
  if (address.set >= kMaxStripeSetCount || address.inode == 0 || address.inode == UINT64_MAX ||
      address.stripe == 0 || address.stripe == UINT64_MAX) {
    return make_error(EINVAL, "invalid stripe: set={} inode={} stripe={}", address.set,
                      address.inode, address.stripe);
  }
  return address;
}

std::optional<stripe::FragmentShape> get_fragment_shape(Version version) {
  if (version == Version{}) return std::nullopt;
  return stripe::FragmentShape{get_shape_field(version, ShapeField::kIndex),
                               get_shape_field(version, ShapeField::kDataCount),
                               get_shape_field(version, ShapeField::kParityCount)};
}

bool verify_fragment_bytes(const ChunkData& fragment) {
  const auto shape = get_fragment_shape(fragment.version);
  if (!shape || !SEAMFS_RULE("S4.source")) return true;
  if (fragment.extents.empty() || fragment.extents.back().offset != kManifestPosition) return false;
  const auto extents = std::span(fragment.extents).first(fragment.extents.size() - 1);
  if (shape->index >= shape->data_count) {
    return std::ranges::all_of(extents, &Extent::has_valid_checksum);
  }
  const auto manifest = stripe::parse_manifest(fragment.extents.back().data);
  if (!manifest) return std::ranges::all_of(extents, &Extent::has_valid_checksum);
  const Buffer bytes = concatenate_extents(extents);
  return std::ranges::all_of(stripe::list_references(*manifest, 0, 1), [&](const Extent& extent) {
    const ByteRange range = extent.reference.get_stored_range();
    return extent.reference.fragment_index != shape->index ||
           (range.end <= bytes.size() && compute_crc32c(bytes.get_bytes().subspan(
                                             range.begin, range.size())) == extent.checksum);
  });
}

Mutation make_fragment_mutation(const stripe::StripeAddress& address, uint64_t epoch,
                                stripe::FragmentShape shape, ExtentList extents) {
  const ChunkId chunk = get_fragment_chunk(address);
  Mutation mutation{
      .kind = Mutation::Kind::kReplaceChunk,
      .group = chunk.group,
      .version = {epoch, shape.index | shape.data_count << 8 | shape.parity_count << 16},
      .sets_group_version = false,
      .inode = chunk.inode,
      .chunk_index = chunk.index,
      .extents = std::move(extents)};
  mutation.writers.resize(mutation.extents.size());
  return mutation;
}

}  // namespace seamfs::fragments
