#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "server/store/log_format.h"

namespace seamfs::store {

// The visible part of one extent in the log. Later writes may have covered the rest, but the
// checksum still covers all of it.
struct ExtentLocation {
  uint32_t offset = 0;  // Of the visible part, in the chunk.
  uint32_t length = 0;
  uint32_t skipped_bytes = 0;  // Stored bytes before the visible part.
  uint32_t stored_bytes = 0;
  uint32_t checksum = 0;
  LogAddress address = 0;  // Of the first stored byte.
  SessionId writer = 0;

  static ExtentLocation from_record(const RecordExtent& extent, LogAddress address) {
    return {extent.offset, extent.length, 0, extent.length, extent.checksum,
            address,       extent.writer};
  }
  static auto tie_fields(auto& self) {
    return std::tie(self.offset, self.length, self.skipped_bytes, self.stored_bytes, self.checksum,
                    self.address, self.writer);
  }

  [[nodiscard]] ByteRange get_range() const { return {offset, uint64_t{offset} + length}; }
  // Returns the part in `range`, which must overlap it.
  [[nodiscard]] ExtentLocation crop(ByteRange range) const;
  bool operator==(const ExtentLocation&) const = default;
};

// Maps the bytes of one chunk to the log. Ranges are relative to the chunk.
class ExtentMap {
 public:
  // Receives the parts that a change removes.
  using RemovalHandler = absl::FunctionRef<void(const ExtentLocation&)>;

  static auto tie_fields(auto& self) { return std::tie(self.extents_); }

  void insert(const ExtentLocation& extent, RemovalHandler handle_removal);
  void erase(ByteRange range, RemovalHandler handle_removal);

  // Ascending and disjoint.
  [[nodiscard]] const std::vector<ExtentLocation>& get_extents() const { return extents_; }
  // Returns the extents that overlap `range`, uncropped.
  [[nodiscard]] std::span<const ExtentLocation> find_overlapping(ByteRange range) const;
  [[nodiscard]] bool empty() const { return extents_.empty(); }
  [[nodiscard]] uint64_t get_end() const { return empty() ? 0 : extents_.back().get_range().end; }

 private:
  void replace_range(ByteRange range, const ExtentLocation* replacement,
                     RemovalHandler handle_removal);

  std::vector<ExtentLocation> extents_;
};

}  // namespace seamfs::store
