#include "shared/rpc/frame.h"

#include <bit>
#include <cstring>
#include <utility>

namespace seamfs::rpc {
namespace {

static_assert(std::endian::native == std::endian::little && sizeof(FramePrefix) == 16);

uint32_t compute_checksum(const FramePrefix& prefix, std::span<const std::byte> header) {
  const auto fields = std::as_bytes(std::span(&prefix, 1)).first(offsetof(FramePrefix, checksum));
  return extend_crc32c(compute_crc32c(fields), header);
}

Status check_sizes(size_t header_size, size_t payload_size, int error_code) {
  if (header_size <= kMaxHeaderBytes && payload_size <= kMaxPayloadBytes) return {};
  return make_error(error_code,
                    "oversized frame: header_size={} (limit {}) payload_size={} (limit {})",
                    header_size, kMaxHeaderBytes, payload_size, kMaxPayloadBytes);
}

std::array<uint8_t, 4> make_command_magic(ChannelCommand::Kind kind) {
  return {'S', 'F', 'C', std::to_underlying(kind)};
}

Buffer allocate_unless_empty(size_t size) { return size == 0 ? Buffer() : Buffer::allocate(size); }

}  // namespace

Result<Buffer> encode_frame_header(const wire::Envelope& header, size_t payload_size) {
  const size_t header_size = header.ByteSizeLong();
  SEAMFS_RETURN_IF_ERROR(check_sizes(header_size, payload_size, EMSGSIZE));
  Buffer buffer = Buffer::allocate(sizeof(FramePrefix) + header_size);
  const auto header_bytes = buffer.get_mutable_bytes().subspan(sizeof(FramePrefix));
  header.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(header_bytes.data()));
  FramePrefix prefix{.header_size = static_cast<uint32_t>(header_size),
                     .payload_size = static_cast<uint32_t>(payload_size)};
  prefix.checksum = compute_checksum(prefix, header_bytes);
  std::memcpy(buffer.get_mutable_bytes().data(), &prefix, sizeof(prefix));
  return buffer;
}

Buffer encode_command(ChannelCommand command) {
  FramePrefix prefix{make_command_magic(command.kind), command.channel, command.value};
  prefix.checksum = compute_checksum(prefix, {});
  return Buffer::copy_from(std::as_bytes(std::span(&prefix, 1)));
}

Status decode_frame_header(const Buffer& header, wire::Envelope& output) {
  if (output.ParseFromArray(header.data(), static_cast<int>(header.size()))) return {};
  return make_error(EPROTO, "malformed frame header: header_size={}", header.size());
}

Status FrameParser::parse_bytes(std::span<const std::byte> bytes, std::vector<Frame>& frames) {
  while (!bytes.empty()) {
    const std::span<std::byte> destination = get_destination();
    const size_t size = std::min(destination.size(), bytes.size());
    std::memcpy(destination.data(), bytes.data(), size);
    bytes = bytes.subspan(size);
    SEAMFS_RETURN_IF_ERROR(commit_bytes(size, frames));
  }
  return {};
}

std::span<std::byte> FrameParser::get_destination() {
  const std::span<std::byte> part =
      part_ == Part::kPrefix ? std::as_writable_bytes(std::span<FramePrefix>(&prefix_, 1))
                             : buffer_.get_mutable_bytes();
  return part.subspan(filled_size_);
}

Status FrameParser::commit_bytes(size_t size, std::vector<Frame>& frames) {
  filled_size_ += size;
  while (get_destination().empty()) {
    filled_size_ = 0;
    switch (part_) {
      case Part::kPrefix:
        SEAMFS_RETURN_IF_ERROR(finish_prefix(frames));
        break;
      case Part::kHeader:
        SEAMFS_RETURN_IF_ERROR(finish_header());
        break;
      case Part::kPayload:
        frames.push_back({std::exchange(header_, {}), std::exchange(buffer_, {})});
        part_ = Part::kPrefix;
        break;
    }
  }
  return {};
}

Status FrameParser::finish_prefix(std::vector<Frame>& frames) {
  if (const auto kind = static_cast<ChannelCommand::Kind>(prefix_.magic.back());
      prefix_.magic == make_command_magic(kind) && kind <= ChannelCommand::Kind::kClose &&
      prefix_.checksum == compute_checksum(prefix_, {})) {
    frames.push_back({.command = ChannelCommand{kind, prefix_.header_size, prefix_.payload_size}});
    return {};
  }
  if (prefix_.magic != FramePrefix().magic) {
    return make_error(EPROTO, "malformed frame: magic={:#010x}",
                      std::bit_cast<uint32_t>(prefix_.magic));
  }
  SEAMFS_RETURN_IF_ERROR(check_sizes(prefix_.header_size, prefix_.payload_size, EPROTO));
  buffer_ = allocate_unless_empty(prefix_.header_size);
  part_ = Part::kHeader;
  return {};
}

Status FrameParser::finish_header() {
  if (compute_checksum(prefix_, buffer_.get_bytes()) != prefix_.checksum) {
    return make_error(EPROTO, "frame checksum mismatch: header_size={}", buffer_.size());
  }
  header_ = std::exchange(buffer_, allocate_unless_empty(prefix_.payload_size));
  part_ = Part::kPayload;
  return {};
}

}  // namespace seamfs::rpc
