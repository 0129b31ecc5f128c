#include "client/api/allocation.h"

namespace seamfs {

Status allocate_range(BlockingClient& client, HandleId handle, uint64_t offset, uint64_t length,
                      bool keeps_size) {
  if (length == 0) return make_error(EINVAL, "cannot allocate length=0");
  if (offset > kMaxFileBytes || length > kMaxFileBytes - offset) {
    return make_error(EFBIG, "offset={} length={} exceeds the size limit of {}", offset, length,
                      kMaxFileBytes);
  }
  const auto attributes = client.call(&Client::get_file_attributes, handle);
  SEAMFS_RETURN_IF_ERROR(attributes);
  const auto capacity = client.call(&Client::get_capacity);
  SEAMFS_RETURN_IF_ERROR(capacity);

  // The most that the range can hold already. Listing its extents would take unbounded time.
  const ByteRange range{offset, offset + length};
  const uint64_t stored_bytes =
      std::min({attributes->stored_bytes, range.intersect({0, attributes->size}).size(),
                capacity->total_bytes - capacity->free_bytes});
  if (length - stored_bytes > capacity->free_bytes) {
    return make_error(ENOSPC, "{} more bytes are needed and {} are free", length - stored_bytes,
                      capacity->free_bytes);
  }
  // Extending freezes the file on all nodes, so it is skipped when it would change nothing.
  if (keeps_size || attributes->size >= range.end) return {};
  return client.call(&Client::extend_file, handle, range.end);
}

}  // namespace seamfs
