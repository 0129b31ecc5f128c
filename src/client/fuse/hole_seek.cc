#include "client/fuse/hole_seek.h"

#include <unistd.h>

#include <algorithm>

#include "client/api/seek.h"
#include "shared/common/arithmetic.h"

namespace seamfs {
namespace {

constexpr uint64_t kBlockBytes = 512;

uint64_t get_block_begin(uint64_t offset) { return offset - offset % kBlockBytes; }

Result<uint64_t> find_data_block(BlockingClient& client, HandleId handle, uint64_t offset) {
  const auto data = find_data(client, handle, get_block_begin(offset));
  SEAMFS_RETURN_IF_ERROR(data);
  return std::max(offset, get_block_begin(*data));
}

Result<uint64_t> find_hole_block(BlockingClient& client, HandleId handle, uint64_t offset,
                                 uint64_t file_size) {
  while (offset < file_size) {
    const auto data = find_data(client, handle, get_block_begin(offset));
    if (data ? get_block_begin(*data) > offset : data.error().code == ENXIO) return offset;
    SEAMFS_RETURN_IF_ERROR(data);
    const auto hole = find_hole(client, handle, *data);
    SEAMFS_RETURN_IF_ERROR(hole);
    offset = std::max(offset, round_up(*hole, kBlockBytes));
  }
  return file_size;
}

}  // namespace

Result<uint64_t> seek_block(BlockingClient& client, HandleId handle, uint64_t offset, int whence) {
  // This also saves other nodes' writes at `offset`, so that the size covers them.
  auto data = find_data_block(client, handle, offset);
  const auto attributes = client.call(&Client::get_file_attributes, handle);
  SEAMFS_RETURN_IF_ERROR(attributes);
  if (offset >= attributes->size) {
    return make_error(ENXIO, "offset {} is not below the file size {}", offset, attributes->size);
  }
  if (whence == SEEK_DATA) return data;
  return find_hole_block(client, handle, offset, attributes->size);
}

}  // namespace seamfs
