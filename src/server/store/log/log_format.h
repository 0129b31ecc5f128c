#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "server/store/log/segment_device.h"
#include "server/store/store.h"
#include "shared/common/arithmetic.h"

// The format of the segment log. See docs/internals/storage.md.

namespace seamfs::store {

// A segment ID and an offset in that segment. Addresses grow along the log and are never reused.
using LogAddress = uint64_t;

inline constexpr int kSegmentOffsetBits = 26;
inline constexpr uint64_t kMaxSegmentBytes = uint64_t{1} << kSegmentOffsetBits;

constexpr LogAddress make_address(SegmentId segment, uint64_t offset) {
  return (segment << kSegmentOffsetBits) + offset;
}
constexpr SegmentId get_segment(LogAddress address) { return address >> kSegmentOffsetBits; }
constexpr uint64_t get_segment_offset(LogAddress address) { return address % kMaxSegmentBytes; }

// Where the frame with number `sequence` begins, or else at the start of the next segment.
struct LogPosition {
  LogAddress address = 0;
  uint64_t sequence = 0;

  static auto tie_fields(auto& self) { return std::tie(self.address, self.sequence); }
};

enum class RecordKind : uint8_t {
  kWrite = 1,
  kTruncate = 2,
  kReplaceChunk = 3,
  kSetFileState = 4,
  kSetGroupMetadata = 5,
  kDeleteGroup = 6,
  // Bytes that compaction copied. Only a checkpoint refers to them, so replay skips them.
  kRelocation = 7,
  kSetLayout = 8,         // `size_floor` is the stored layout.
  kSetFileMetadata = 9,   // `group_metadata` is the file's.
  kSetSizeFloor = 10,     // As kTruncate, but drops no bytes.
  kReplaceFragment = 11,  // As kReplaceChunk, with trailers.
};

// A trailer follows the payload of each extent of a fragment, so that the index need not keep its
// checksum. It depends on the payload's address, which rules out stale and misdirected writes.
inline constexpr uint64_t kTrailerBytes = sizeof(uint32_t);
uint32_t compute_trailer(uint32_t checksum, LogAddress address);
// `bytes` begin with the trailer of the payload at `address`.
bool is_trailer_valid(std::span<const std::byte> bytes, uint32_t checksum, LogAddress address);

struct RecordExtent {
  uint32_t offset = 0;  // In the chunk.
  uint32_t length = 0;  // Of the payload. 0 for a reference.
  uint32_t checksum = 0;
  SessionId writer = 0;
  StripeReference reference;
  Version version;  // Zero: that of the record.

  static constexpr uint64_t kPrefixMarker = kChunkBytes;

  static auto tie_prefix(auto& self) { return std::tie(self.version.epoch, self.version.sequence); }
  static auto tie_fields(auto& self) {
    return std::tie(self.offset, self.length, self.checksum, self.writer);
  }
  static auto tie_reference(auto& self) {
    auto& fields = self.reference;
    return std::tie(fields.stripe, fields.set, fields.holder, fields.fragment_index,
                    fields.position, fields.stored_bytes, fields.skipped_bytes, fields.length);
  }
  [[nodiscard]] bool has_prefix() const { return version != Version{}; }
  [[nodiscard]] bool is_reference() const { return length == 0; }
  [[nodiscard]] ByteRange get_range() const {
    return {offset, uint64_t{offset} + length + reference.length};
  }
};

// One chunk's part of a Mutation, without its payload.
struct LogRecord {
  RecordKind kind = RecordKind::kWrite;
  GroupId group = 0;
  Version version;
  bool sets_group_version = false;
  InodeId inode = 0;
  uint64_t chunk_index = 0;
  uint64_t size_floor = 0;  // Of kTruncate: also the size to truncate to.
  int64_t modification_time_ns = 0;
  std::string group_metadata;
  absl::InlinedVector<RecordExtent, 2> extents;

  static auto tie_fields(auto& self) {
    return std::tie(self.kind, self.group, self.version.epoch, self.version.sequence,
                    self.sets_group_version, self.inode, self.chunk_index, self.size_floor,
                    self.modification_time_ns, self.group_metadata, self.extents);
  }

  // True if the kind is known, and the extents are ascending, disjoint and in a valid chunk.
  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] bool replaces_chunk() const {
    return kind == RecordKind::kReplaceChunk || kind == RecordKind::kReplaceFragment;
  }
  // A relocation has group 0 or, to get trailers, kFirstFragmentGroup.
  [[nodiscard]] bool has_trailers() const {
    return kind == RecordKind::kReplaceFragment ||
           (kind == RecordKind::kRelocation && is_fragment_group(group));
  }
  [[nodiscard]] uint64_t get_trailer_bytes() const { return has_trailers() ? kTrailerBytes : 0; }
  [[nodiscard]] uint64_t get_payload_bytes() const;  // With the trailers.
};

// The records of one mutation. They share a frame, which makes them atomic. Only the first one
// may have a payload.
using MutationRecords = absl::InlinedVector<LogRecord, 1>;
MutationRecords make_records(const Mutation& mutation);

// A frame is the unit of writing: this header, the records' payloads, the encoded records, and
// padding to a whole block.
struct FrameHeader {
  uint32_t header_checksum = 0;  // Of the rest of the header.
  uint32_t record_checksum = 0;
  // Random and private to the store, so that no payload can imitate a header.
  uint64_t nonce = 0;
  LogAddress address = 0;  // Tells a frame from a stale one in a recycled segment.
  uint64_t sequence = 0;
  uint64_t durable_sequence = 0;  // Frames up to this one were durable when this was written.
  Revision seen_revision = 0;
  uint32_t payload_bytes = 0;
  uint32_t record_bytes = 0;

  [[nodiscard]] uint64_t get_unpadded_size() const {
    return sizeof(FrameHeader) + payload_bytes + record_bytes;
  }
};

// Returns the frame's bytes. Computes the checksums and sizes of `header`.
BufferList encode_frame(FrameHeader header, const BufferList& payloads, std::string_view records,
                        uint64_t block_bytes);

struct ParsedFrame {
  FrameHeader header;
  std::optional<std::vector<LogRecord>> records;  // Absent if they are torn or corrupt.
  bool is_payload_intact = false;
};

// Returns every frame with an intact header in `bytes`, which are the part of one segment that
// begins at `address`. Accepts arbitrary bytes.
std::vector<ParsedFrame> parse_frames(std::span<const std::byte> bytes, LogAddress address,
                                      uint64_t nonce, uint64_t block_bytes);

}  // namespace seamfs::store
