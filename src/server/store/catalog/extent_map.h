#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "server/store/encoding.h"
#include "server/store/log/log_format.h"

namespace seamfs::store {

// The visible part of one extent in the log or in a stripe. Later writes may have covered the rest,
// but the checksum still covers all of it.
struct ExtentLocation {
  uint64_t offset : 21 = 0;  // Of the visible part, in the chunk.
  uint64_t length : 21 = 0;
  uint64_t skipped_bytes : 21 = 0;  // Stored bytes before the visible part.
  // The log has the checksum after the stored bytes. Then `checksum` is 0 if it is not known.
  bool has_trailer : 1 = false;
  uint64_t stored_bytes : 17 = 0;
  // These three, `holder` and `stripe` are the other fields of a StripeReference.
  uint64_t set : 22 = 0;
  uint64_t fragment_index : 5 = 0;
  uint64_t position : 20 = 0;
  uint32_t checksum = 0;
  TargetId holder = 0;
  StripeId stripe = 0;
  LogAddress address = 0;  // Of the first stored byte. 0 for a reference, which has no segment.
  SessionId writer = 0;
  // Zero for fragments, and in a row of formats 1 to 3 that had none. See ChunkTable.
  Version version;

  // `version` applies unless `extent` has its own.
  static ExtentLocation from_record(const RecordExtent& extent, LogAddress address, Version version,
                                    bool has_trailer);

  [[nodiscard]] bool is_reference() const { return address == 0; }
  [[nodiscard]] StripeReference get_reference() const;
  [[nodiscard]] LogAddress get_end_address() const {
    return address + stored_bytes + (has_trailer ? kTrailerBytes : 0);
  }
  // True if the two are equal, apart from a checksum that is in the trailer.
  [[nodiscard]] bool is_equivalent(ExtentLocation other) const {
    if (has_trailer) other.checksum = checksum;
    return *this == other;
  }
  // True if `next` is the following part of the same stored extent.
  [[nodiscard]] bool is_continued_by(const ExtentLocation& next) const;
  [[nodiscard]] ByteRange get_range() const { return {offset, uint64_t{offset} + length}; }
  // Returns the part in `range`, which must overlap it.
  [[nodiscard]] ExtentLocation crop(ByteRange range) const;
  bool operator==(const ExtentLocation&) const = default;
};

static_assert(sizeof(ExtentLocation) == 64, "a location fits in one cache line");

// Maps the bytes of one chunk to the log. Ranges are relative to the chunk.
class ExtentMap {
 public:
  // Receives the extents that a change adds, and then those that it removes. An extent that is
  // covered in part is removed, and its remainders are added.
  using ChangeHandler = absl::FunctionRef<void(const ExtentLocation&, bool is_added)>;

  ExtentMap() = default;
  // `extents` are ascending, disjoint and not empty.
  explicit ExtentMap(std::vector<ExtentLocation> extents) : extents_(std::move(extents)) {}

  // See extent_encoding.cc. decode() also reads formats 1 to 3.
  void encode(Encoder& output) const;
  [[nodiscard]] bool decode(std::string_view& input);
  // False for every map of formats 1 to 3.
  static bool begins_with_reference(std::string_view encoded);

  // `extents` are ascending, disjoint and not empty.
  void insert(std::span<const ExtentLocation> extents, ChangeHandler handle_change);
  void erase(ByteRange range, ChangeHandler handle_change);
  void set_missing_versions(Version version);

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
