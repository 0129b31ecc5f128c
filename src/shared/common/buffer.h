#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "shared/common/stripe_reference.h"
#include "shared/common/types.h"

namespace seamfs {

// A reference-counted view of bytes. Copies and slices share the allocation, and may be used
// and destroyed on any thread. The bytes are immutable once the buffer has been shared.
class Buffer {
 public:
  Buffer() = default;

  // Returns `size` uninitialized bytes.
  static Buffer allocate(size_t size);
  // As allocate(), at an address that is a multiple of 4096, for O_DIRECT.
  static Buffer allocate_aligned(size_t size);
  static Buffer copy_from(std::span<const std::byte> bytes);

  [[nodiscard]] const std::byte* data() const { return data_.get(); }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::span<const std::byte> get_bytes() const { return {data(), size_}; }
  // Only for filling bytes that no other owner reads yet.
  [[nodiscard]] std::span<std::byte> get_mutable_bytes() { return {data_.get(), size_}; }
  [[nodiscard]] Buffer slice(size_t offset, size_t size) const;

  // Returns the size of the allocation that this buffer keeps alive.
  [[nodiscard]] size_t get_allocation_size() const { return allocation_size_; }
  [[nodiscard]] bool shares_allocation(const Buffer& other) const {
    return !data_.owner_before(other.data_) && !other.data_.owner_before(data_);
  }

 private:
  Buffer(std::shared_ptr<std::byte> data, size_t size, size_t allocation_size)
      : data_(std::move(data)), size_(size), allocation_size_(allocation_size) {}

  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
  size_t allocation_size_ = 0;
};

using BufferList = std::vector<Buffer>;

size_t count_bytes(const BufferList& buffers);

uint32_t compute_crc32c(std::span<const std::byte> bytes);
// Returns the CRC32C of the concatenation of the bytes that gave `checksum` and `bytes`.
uint32_t extend_crc32c(uint32_t checksum, std::span<const std::byte> bytes);

// 1 to kMaxExtentBytes file bytes, all in one chunk, with their CRC32C. In place of `data` it may
// have a reference, and `checksum` is then that of the stored extent.
struct Extent {
  uint64_t offset = 0;
  Buffer data;
  uint32_t checksum = 0;
  StripeReference reference;

  [[nodiscard]] bool is_reference() const { return reference.stripe != 0; }
  [[nodiscard]] uint64_t get_length() const { return data.size() + reference.length; }
  [[nodiscard]] ByteRange get_range() const { return {offset, offset + get_length()}; }
  [[nodiscard]] bool has_valid_checksum() const {
    return compute_crc32c(data.get_bytes()) == checksum;
  }
  // Returns the part in `range`, which must overlap this extent, with its own checksum.
  [[nodiscard]] Extent crop(ByteRange range) const;
};

using ExtentList = std::vector<Extent>;

// Includes the bytes that references name.
size_t count_bytes(const ExtentList& extents);
// Excludes them.
size_t count_inline_bytes(const ExtentList& extents);
// True if `extents` are adjacent and cover exactly `range`.
bool is_range_covered(ByteRange range, const ExtentList& extents);
// Returns the bytes of `extents`, of which there is at least one. Does not copy a single one.
Buffer concatenate_extents(std::span<const Extent> extents);

// Copies `bytes`, which belong at file offset `offset`, into extents.
ExtentList copy_to_extents(uint64_t offset, std::span<const std::byte> bytes);

}  // namespace seamfs
