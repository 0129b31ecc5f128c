#include "client/api/seek.h"

namespace seamfs {
namespace {

// The listed range grows with the distance from `origin`, so that the cost of a seek follows the
// distance that it covers.
Result<ExtentListing> list_next_extents(BlockingClient& client, HandleId handle, uint64_t origin,
                                        uint64_t position) {
  constexpr uint64_t kGrowthFactor = 16;
  const uint64_t distance =
      std::clamp(position - origin, kMaxExtentBytes, kMaxFileBytes / kGrowthFactor);
  return client.call(&Client::list_written_ranges, handle,
                     ByteRange{position, position + distance * kGrowthFactor},
                     /*is_coherent=*/true);
}

// Programs copy holes as zeros.
std::unexpected<Error> make_loss_error(uint64_t position) {
  return make_error(EIO, "holes from offset {} on may be part of an accepted loss", position);
}

}  // namespace

Result<uint64_t> find_data(BlockingClient& client, HandleId handle, uint64_t offset) {
  for (uint64_t position = offset; position < kMaxFileBytes;) {
    const auto listing = list_next_extents(client, handle, offset, position);
    SEAMFS_RETURN_IF_ERROR(listing);
    if (listing->has_accepted_loss) return make_loss_error(position);
    if (!listing->entries.empty()) return std::max(offset, listing->entries[0].range().begin());
    position = listing->listed_end;
  }
  return make_error(ENXIO, "no data from offset {} on", offset);
}

Result<uint64_t> find_hole(BlockingClient& client, HandleId handle, uint64_t offset) {
  uint64_t position = offset;
  while (position < kMaxFileBytes) {
    const auto listing = list_next_extents(client, handle, offset, position);
    SEAMFS_RETURN_IF_ERROR(listing);
    const uint64_t listed_begin = position;
    for (const auto& entry : listing->entries) {
      if (entry.range().begin() > position) break;
      position = std::max(position, entry.range().end());
    }
    if (position >= listing->listed_end) continue;
    if (!listing->has_accepted_loss) break;
    // The loss may end before the hole, as in a repaired file. A listing from the hole shows that.
    if (position == listed_begin) return make_loss_error(position);
  }
  if (position > offset) return position;
  const auto attributes = client.call(&Client::get_file_attributes, handle);
  SEAMFS_RETURN_IF_ERROR(attributes);
  if (offset < attributes->size) return offset;
  return make_error(ENXIO, "offset {} is not below the file size {}", offset, attributes->size);
}

}  // namespace seamfs
