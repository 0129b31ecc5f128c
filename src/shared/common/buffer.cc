#include "shared/common/buffer.h"

#include <isa-l/crc.h>

#include <cstdlib>
#include <cstring>

#include "shared/common/block_pool.h"
#include "shared/common/result.h"

namespace seamfs {
namespace {

#ifdef __SANITIZE_ADDRESS__
constexpr size_t kMinPooledBytes = SIZE_MAX;  // The pool would hide a use after free.
#else
constexpr size_t kMinPooledBytes = 32 * kKiB;
#endif

}  // namespace

Buffer Buffer::allocate(size_t size) {
  if (size >= kMinPooledBytes) return allocate_aligned(size);
  auto storage = std::make_shared_for_overwrite<std::byte[]>(size);
  std::byte* data = storage.get();
  return {std::shared_ptr<std::byte>(std::move(storage), data), size, size};
}

Buffer Buffer::allocate_aligned(size_t size) {
  BlockPool& pool = get_block_pool();
  const auto release = [&pool, size](std::byte* block) { pool.release_block(block, size); };
  return {std::shared_ptr<std::byte>(pool.allocate_block(size), release), size,
          BlockPool::get_block_size(size)};
}

Buffer Buffer::copy_from(std::span<const std::byte> bytes) {
  Buffer buffer = allocate(bytes.size());
  // GCC 12 compiles std::ranges::copy between spans to a loop over single bytes.
  if (!bytes.empty()) std::memcpy(buffer.data_.get(), bytes.data(), bytes.size());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  SEAMFS_CHECK(offset <= size_ && size <= size_ - offset, "offset={} size={} buffer_size={}",
               offset, size, size_);
  return {std::shared_ptr<std::byte>(data_, data_.get() + offset), size, allocation_size_};
}

size_t count_bytes(const BufferList& buffers) {
  size_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.size();
  return byte_count;
}

uint32_t compute_crc32c(std::span<const std::byte> bytes) { return extend_crc32c(0, bytes); }

uint32_t extend_crc32c(uint32_t checksum, std::span<const std::byte> bytes) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~checksum);
}

Extent Extent::crop(ByteRange range) const {
  if (range.contains(get_range())) return *this;
  const ByteRange overlap = range.intersect(get_range());
  if (is_reference()) {
    Extent part{overlap.begin, {}, checksum, reference};
    part.reference.skipped_bytes += overlap.begin - offset;
    part.reference.length = overlap.size();
    return part;
  }
  Buffer part = data.slice(overlap.begin - offset, overlap.size());
  const uint32_t part_checksum = compute_crc32c(part.get_bytes());
  return {overlap.begin, std::move(part), part_checksum};
}

size_t count_bytes(const ExtentList& extents) {
  size_t byte_count = 0;
  for (const Extent& extent : extents) byte_count += extent.get_length();
  return byte_count;
}

size_t count_inline_bytes(const ExtentList& extents) {
  size_t byte_count = 0;
  for (const Extent& extent : extents) byte_count += extent.data.size();
  return byte_count;
}

bool is_range_covered(ByteRange range, const ExtentList& extents) {
  for (const Extent& extent : extents) {
    if (extent.offset != range.begin) return false;
    range.begin = extent.get_range().end;
  }
  return range.begin == range.end;
}

Buffer concatenate_extents(std::span<const Extent> extents) {
  if (extents.size() == 1) return extents.front().data;
  size_t byte_count = 0;
  for (const Extent& extent : extents) byte_count += extent.data.size();
  Buffer bytes = Buffer::allocate(byte_count);
  std::byte* output = bytes.get_mutable_bytes().data();
  for (const Extent& extent : extents) {
    std::memcpy(output, extent.data.data(), extent.data.size());
    output += extent.data.size();
  }
  return bytes;
}

ExtentList copy_to_extents(uint64_t offset, std::span<const std::byte> bytes) {
  // The pool also serves the short ends of a large write: their sizes vary, so the C library would
  // often take them from pages that were never touched.
  const bool is_pooled = bytes.size() >= kMinPooledBytes;
  ExtentList extents;
  while (!bytes.empty()) {
    const size_t size =
        std::min({bytes.size(), kMaxExtentBytes, kChunkBytes - offset % kChunkBytes});
    Buffer data = is_pooled ? Buffer::allocate_aligned(size) : Buffer::allocate(size);
    std::memcpy(data.get_mutable_bytes().data(), bytes.data(), size);
    const uint32_t checksum = compute_crc32c(data.get_bytes());
    extents.push_back({offset, std::move(data), checksum});
    offset += size;
    bytes = bytes.subspan(size);
  }
  return extents;
}

}  // namespace seamfs
