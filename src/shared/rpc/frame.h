#pragma once

#include <array>
#include <optional>
#include <vector>

#include "shared/common/buffer.h"
#include "shared/common/result.h"
#include "shared/protocol/network.h"

namespace seamfs::rpc {

inline constexpr uint8_t kProtocolVersion = 2;

// The start of a frame, little-endian. The header and the payload follow it.
struct FramePrefix {
  std::array<uint8_t, 4> magic{'S', 'F', 'R', kProtocolVersion};
  uint32_t header_size = 0;
  uint32_t payload_size = 0;
  uint32_t checksum = 0;  // CRC32C of the fields above and the header.
};

// Takes the place of a frame on a shared socket. It is encoded as a FramePrefix with the magic
// "SFC" and the kind, whose sizes are `channel` and `value`.
struct ChannelCommand {
  enum class Kind : uint8_t {
    kOpen,    // `value` is the endpoint index.
    kSelect,  // The following frames belong to the channel.
    kCredit,  // The connecting side may send `value` more bytes.
    kClose,
  };

  Kind kind = Kind::kOpen;
  uint32_t channel = 0;
  uint32_t value = 0;
};

struct Frame {
  Buffer header;  // Encoded. Its checksum is valid.
  Buffer payload;
  std::optional<ChannelCommand> command;  // In place of both.

  [[nodiscard]] size_t get_size() const {
    return sizeof(FramePrefix) + header.size() + payload.size();
  }
};

Buffer encode_command(ChannelCommand command);

// Returns the prefix and the header of a frame. Fails with EMSGSIZE above kMaxHeaderBytes or
// kMaxPayloadBytes.
Result<Buffer> encode_frame_header(const wire::Envelope& header, size_t payload_size);
// Parses the header of a Frame. Fails with EPROTO.
Status decode_frame_header(const Buffer& header, wire::Envelope& output);

// Cuts a byte stream into frames. Holds no memory between frames. Every failure is EPROTO, and
// the parser must not be used afterwards.
class FrameParser {
 public:
  // Copies `bytes`, and appends the frames that they complete to `frames`.
  Status parse_bytes(std::span<const std::byte> bytes, std::vector<Frame>& frames);

  // Returns the memory, never empty, where the next bytes of the stream belong. A caller may fill
  // its start and pass the number of bytes to commit_bytes(), which avoids the copy.
  std::span<std::byte> get_destination();
  Status commit_bytes(size_t size, std::vector<Frame>& frames);

 private:
  enum class Part { kPrefix, kHeader, kPayload };

  Status finish_prefix(std::vector<Frame>& frames);
  Status finish_header();

  Part part_ = Part::kPrefix;
  size_t filled_size_ = 0;  // Of the current part.
  FramePrefix prefix_;
  Buffer buffer_;  // The header or the payload.
  Buffer header_;
};

}  // namespace seamfs::rpc
