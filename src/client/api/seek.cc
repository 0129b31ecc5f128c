#include "client/api/seek.h"

namespace seamfs {

Result<uint64_t> find_data(BlockingClient& client, HandleId handle, uint64_t offset) {
  for (uint64_t position = offset; position < kMaxFileBytes;) {
    const auto listing =
        client.call(&Client::list_extents, handle, ByteRange{position, kMaxFileBytes}, true);
    SEAMFS_RETURN_IF_ERROR(listing);
    if (!listing->entries.empty()) return std::max(offset, listing->entries[0].range().begin());
    position = listing->listed_end;
  }
  return make_error(ENXIO, "no data from offset {} on", offset);
}

Result<uint64_t> find_hole(BlockingClient& client, HandleId handle, uint64_t offset) {
  uint64_t position = offset;
  while (position < kMaxFileBytes) {
    const auto listing =
        client.call(&Client::list_extents, handle, ByteRange{position, kMaxFileBytes}, true);
    SEAMFS_RETURN_IF_ERROR(listing);
    for (const auto& entry : listing->entries) {
      if (entry.range().begin() > position) break;
      position = std::max(position, entry.range().end());
    }
    if (position < listing->listed_end) break;
  }
  if (position > offset) return position;
  const auto attributes = client.call(&Client::get_file_attributes, handle);
  SEAMFS_RETURN_IF_ERROR(attributes);
  if (offset < attributes->size) return offset;
  return make_error(ENXIO, "offset {} is not below the file size {}", offset, attributes->size);
}

}  // namespace seamfs
