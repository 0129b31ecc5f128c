#include "server/store/log/log_format.h"

#include <bit>
#include <cstring>

#include "server/store/encoding.h"

namespace seamfs::store {
namespace {

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(FrameHeader) == 56 && std::has_unique_object_representations_v<FrameHeader>);

RecordKind get_record_kind(const Mutation& mutation) {
  switch (mutation.kind) {
    case Mutation::Kind::kWrite:
      return RecordKind::kWrite;
    case Mutation::Kind::kTruncate:
      return mutation.truncate_size == kMaxFileBytes ? RecordKind::kSetSizeFloor
                                                     : RecordKind::kTruncate;
    case Mutation::Kind::kReplaceChunk:
      return is_fragment_group(mutation.group) ? RecordKind::kReplaceFragment
                                               : RecordKind::kReplaceChunk;
    case Mutation::Kind::kSetFileState:
      return RecordKind::kSetFileState;
    case Mutation::Kind::kSetGroupMetadata:
      return RecordKind::kSetGroupMetadata;
  }
  std::unreachable();
}

uint32_t compute_header_checksum(const FrameHeader& header) {
  return compute_crc32c(std::as_bytes(std::span(&header, 1)).subspan(sizeof(uint32_t)));
}

// `frame` begins at the header and may extend beyond the frame's end.
std::optional<std::vector<LogRecord>> parse_records(const FrameHeader& header,
                                                    std::span<const std::byte> frame) {
  if (header.get_unpadded_size() > frame.size()) return std::nullopt;
  const auto bytes = frame.subspan(sizeof(header) + header.payload_bytes, header.record_bytes);
  if (compute_crc32c(bytes) != header.record_checksum) return std::nullopt;
  std::string_view input(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  std::vector<LogRecord> records;
  uint64_t payload_bytes = 0;
  while (!input.empty()) {
    LogRecord& record = records.emplace_back();
    if (!decode_value(input, record) || !record.is_valid()) return std::nullopt;
    payload_bytes += record.get_payload_bytes();
  }
  if (payload_bytes != header.payload_bytes) return std::nullopt;
  return records;
}

bool verify_payload(const std::vector<LogRecord>& records, std::span<const std::byte> payload,
                    LogAddress address) {
  for (const LogRecord& record : records) {
    for (const RecordExtent& extent : record.extents) {
      if (extent.is_reference()) continue;
      if (compute_crc32c(payload.first(extent.length)) != extent.checksum) return false;
      payload = payload.subspan(extent.length);
      if (record.has_trailers() && !is_trailer_valid(payload, extent.checksum, address))
        return false;
      payload = payload.subspan(record.get_trailer_bytes());
      address += extent.length + record.get_trailer_bytes();
    }
  }
  return true;
}

// Returns the record of mutation.extents[begin, end).
LogRecord make_record(const Mutation& mutation, uint64_t chunk_index, size_t begin, size_t end) {
  const RecordKind kind = get_record_kind(mutation);
  const bool is_truncate = kind == RecordKind::kTruncate;
  LogRecord record{.kind = kind,
                   .group = mutation.group,
                   .version = mutation.version,
                   .sets_group_version = mutation.sets_group_version,
                   .inode = mutation.inode,
                   .chunk_index = chunk_index,
                   .size_floor = is_truncate ? mutation.truncate_size : mutation.size_floor,
                   .modification_time_ns = mutation.modification_time_ns,
                   .group_metadata = mutation.group_metadata};
  SEAMFS_CHECK(mutation.writers.size() == mutation.extents.size(), "writer_count={}",
               mutation.writers.size());
  SEAMFS_CHECK(mutation.versions.empty() || mutation.versions.size() == mutation.extents.size(),
               "version_count={}", mutation.versions.size());
  const ByteRange chunk_range = ChunkId{mutation.group, mutation.inode, chunk_index}.get_range();
  for (size_t index = begin; index < end; ++index) {
    const Extent& extent = mutation.extents[index];
    SEAMFS_CHECK(chunk_range.contains(extent.get_range()), "offset={} chunk_index={}",
                 extent.offset, chunk_index);
    record.extents.push_back({static_cast<uint32_t>(extent.offset % kChunkBytes),
                              static_cast<uint32_t>(extent.data.size()), extent.checksum,
                              mutation.writers[index], extent.reference});
    if (!mutation.versions.empty() && mutation.versions[index] != mutation.version) {
      record.extents.back().version = mutation.versions[index];
    }
  }
  return record;
}

}  // namespace

uint32_t compute_trailer(uint32_t checksum, LogAddress address) {
  return checksum ^ compute_crc32c(std::as_bytes(std::span(&address, 1)));
}

bool is_trailer_valid(std::span<const std::byte> bytes, uint32_t checksum, LogAddress address) {
  const uint32_t expected = compute_trailer(checksum, address);
  return std::memcmp(bytes.data(), &expected, sizeof(expected)) == 0;
}

MutationRecords make_records(const Mutation& mutation) {
  MutationRecords records;
  const ExtentList& extents = mutation.extents;
  if (mutation.kind == Mutation::Kind::kWrite && extents.size() > 1 &&
      count_inline_bytes(extents) == 0) {
    records.reserve(std::min<size_t>(extents.size(), get_chunk_index(extents.back().offset) -
                                                         mutation.chunk_index + 1) +
                    1);
    for_each_chunk_run(extents, [&](uint64_t chunk_index, size_t begin, size_t end) {
      records.push_back(make_record(mutation, chunk_index, begin, end));
    });
  } else {
    records.push_back(make_record(mutation, mutation.chunk_index, 0, extents.size()));
  }
  if (mutation.stored_layout != 0) {
    records.push_back({.kind = RecordKind::kSetLayout,
                       .group = mutation.group,
                       .inode = mutation.inode,
                       .size_floor = mutation.stored_layout});
  }
  if (!mutation.file_metadata.empty()) {
    records.push_back({.kind = RecordKind::kSetFileMetadata,
                       .group = mutation.group,
                       .inode = mutation.inode,
                       .group_metadata = mutation.file_metadata});
  }
  return records;
}

bool LogRecord::is_valid() const {
  uint64_t end = 0;
  for (const RecordExtent& extent : extents) {
    if (extent.offset < end || extent.length > kMaxExtentBytes) return false;
    if (extent.is_reference() && (has_trailers() || !extent.reference.is_valid())) return false;
    end = extent.get_range().end;
  }
  const uint64_t end_index = is_fragment_group(group) ? UINT64_MAX : get_chunk_index(kMaxFileBytes);
  return end <= kChunkBytes && chunk_index < end_index && kind >= RecordKind::kWrite &&
         kind <= RecordKind::kReplaceFragment;
}

uint64_t LogRecord::get_payload_bytes() const {
  uint64_t byte_count = 0;
  for (const RecordExtent& extent : extents) byte_count += extent.length + get_trailer_bytes();
  return byte_count;
}

BufferList encode_frame(FrameHeader header, const BufferList& payloads, std::string_view records,
                        uint64_t block_bytes) {
  const auto record_bytes = std::as_bytes(std::span(records));
  header.payload_bytes = count_bytes(payloads);
  header.record_bytes = records.size();
  header.record_checksum = compute_crc32c(record_bytes);
  header.header_checksum = compute_header_checksum(header);

  const uint64_t frame_size = round_up(header.get_unpadded_size(), block_bytes);
  Buffer metadata = Buffer::allocate(frame_size - header.payload_bytes);
  std::byte* const output = metadata.get_mutable_bytes().data();
  std::memset(output, 0, metadata.size());
  std::memcpy(output, &header, sizeof(header));
  if (!records.empty()) std::memcpy(output + sizeof(header), records.data(), records.size());

  BufferList frame;
  frame.reserve(payloads.size() + 2);
  frame.push_back(metadata.slice(0, sizeof(header)));
  frame.insert(frame.end(), payloads.begin(), payloads.end());
  frame.push_back(metadata.slice(sizeof(header), metadata.size() - sizeof(header)));
  return frame;
}

std::vector<ParsedFrame> parse_frames(std::span<const std::byte> bytes, LogAddress address,
                                      uint64_t nonce, uint64_t block_bytes) {
  std::vector<ParsedFrame> frames;
  for (uint64_t offset = 0; offset + sizeof(FrameHeader) <= bytes.size();) {
    const auto rest = bytes.subspan(offset);
    FrameHeader header;
    std::memcpy(&header, rest.data(), sizeof(header));
    if (header.nonce != nonce || header.address != address + offset ||
        header.header_checksum != compute_header_checksum(header)) {
      offset += block_bytes;
      continue;
    }
    ParsedFrame frame{header, parse_records(header, rest)};
    frame.is_payload_intact =
        frame.records && verify_payload(*frame.records, rest.subspan(sizeof(header)),
                                        header.address + sizeof(header));
    frames.push_back(std::move(frame));
    offset += round_up(header.get_unpadded_size(), block_bytes);
  }
  return frames;
}

}  // namespace seamfs::store
