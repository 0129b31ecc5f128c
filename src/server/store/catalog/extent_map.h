#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "server/store/log/log_format.h"

namespace seamfs::store {

// The visible part of one extent in the log or in a stripe. Later writes may have covered the rest,
// but the checksum still covers all of it.
struct ExtentLocation {
  uint32_t offset = 0;  // Of the visible part, in the chunk.
  uint32_t length = 0;
  uint32_t skipped_bytes = 0;  // Stored bytes before the visible part.
  uint32_t stored_bytes = 0;
  uint32_t checksum = 0;
  LogAddress address = 0;  // Of the first stored byte. 0 for a reference, which has no segment.
  SessionId writer = 0;
  // The other fields of a StripeReference. An inline extent keeps its version in `stripe`,
  // `fragment_index` and `position`, so that a location fits in one cache line.
  StripeId stripe = 0;
  StripeSetId set = 0;
  TargetId holder = 0;
  uint32_t fragment_index = 0;
  uint32_t position = 0;

  static constexpr uint64_t kPrefixMarker = kChunkBytes;

  // A reference ignores `version`.
  static ExtentLocation from_record(const RecordExtent& extent, LogAddress address,
                                    Version version);
  static auto tie_prefix(auto& self) {
    return std::tie(self.stripe, self.fragment_index, self.position);
  }
  static auto tie_fields(auto& self) {
    return std::tie(self.offset, self.length, self.skipped_bytes, self.stored_bytes, self.checksum,
                    self.address, self.writer);
  }
  static auto tie_reference(auto& self) {
    return std::tie(self.stripe, self.set, self.holder, self.fragment_index, self.position);
  }

  [[nodiscard]] bool is_reference() const { return address == 0; }
  [[nodiscard]] bool has_prefix() const { return get_version() != Version{}; }
  // Of the mutation that stored the extent. Zero for references, fragments and formats 1 and 2.
  [[nodiscard]] Version get_version() const {
    return is_reference() ? Version{}
                          : Version{stripe, (uint64_t{fragment_index} << 32) | position};
  }
  [[nodiscard]] StripeReference get_reference() const {
    return {stripe, set, holder, fragment_index, position, stored_bytes, skipped_bytes, length};
  }
  // True if `next` is the following part of the same stored extent.
  [[nodiscard]] bool is_continued_by(const ExtentLocation& next) const;
  [[nodiscard]] ByteRange get_range() const { return {offset, uint64_t{offset} + length}; }
  // Returns the part in `range`, which must overlap it.
  [[nodiscard]] ExtentLocation crop(ByteRange range) const;
  bool operator==(const ExtentLocation&) const = default;
};

// Maps the bytes of one chunk to the log. Ranges are relative to the chunk.
class ExtentMap {
 public:
  // Receives the extents that a change adds, and then those that it removes. An extent that is
  // covered in part is removed, and its remainders are added.
  using ChangeHandler = absl::FunctionRef<void(const ExtentLocation&, bool is_added)>;

  static auto tie_fields(auto& self) { return std::tie(self.extents_); }

  // `extents` are ascending, disjoint and not empty.
  void insert(std::span<const ExtentLocation> extents, ChangeHandler handle_change);
  void erase(ByteRange range, ChangeHandler handle_change);

  // Ascending and disjoint.
  [[nodiscard]] const std::vector<ExtentLocation>& get_extents() const { return extents_; }
  // Returns the extents that overlap `range`, uncropped.
  [[nodiscard]] std::span<const ExtentLocation> find_overlapping(ByteRange range) const;
  [[nodiscard]] bool empty() const { return extents_.empty(); }
  [[nodiscard]] uint64_t get_end() const { return empty() ? 0 : extents_.back().get_range().end; }
  [[nodiscard]] uint64_t get_heap_bytes() const {
    return extents_.capacity() * sizeof(ExtentLocation);
  }
  // Starts loading the extents into the processor's cache. Called for all chunks of a mutation
  // before the first is searched, so that their misses overlap.
  void prefetch_memory() const;
  // As prefetch_memory(), for the extents that a search for `offset` probably visits.
  void prefetch_offset(uint64_t offset) const;

 private:
  // Returns the index of the extent at `offset` if extents of one size fill the chunk.
  [[nodiscard]] size_t estimate_index(uint64_t offset) const {
    return std::min(offset, kChunkBytes) * extents_.size() / kChunkBytes;
  }
  void cover_ranges(std::span<const ExtentLocation> covers, bool is_insertion,
                    ChangeHandler handle_change);

  std::vector<ExtentLocation> extents_;
};

}  // namespace seamfs::store
