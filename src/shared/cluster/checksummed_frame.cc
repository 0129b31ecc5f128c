#include "shared/cluster/checksummed_frame.h"

#include <endian.h>

#include <cstring>

#include "shared/common/buffer.h"

namespace seamfs {
namespace {

struct FrameHeader {
  uint32_t length = 0;
  uint32_t checksum = 0;
};

uint32_t compute_checksum(std::string_view bytes) {
  return compute_crc32c(std::as_bytes(std::span(bytes)));
}

}  // namespace

std::string encode_checksummed_frame(const google::protobuf::MessageLite& message) {
  std::string frame(sizeof(FrameHeader), '\0');
  message.AppendToString(&frame);
  const std::string_view body = std::string_view(frame).substr(sizeof(FrameHeader));
  const FrameHeader header{htole32(body.size()), htole32(compute_checksum(body))};
  std::memcpy(frame.data(), &header, sizeof(header));
  return frame;
}

bool decode_checksummed_frame(std::string_view& input, google::protobuf::MessageLite& message) {
  FrameHeader header;
  if (input.size() < sizeof(header)) return false;
  std::memcpy(&header, input.data(), sizeof(header));
  const std::string_view body = input.substr(sizeof(header), le32toh(header.length));
  if (body.empty() || body.size() != le32toh(header.length) ||
      compute_checksum(body) != le32toh(header.checksum)) {
    return false;
  }
  input.remove_prefix(sizeof(header) + body.size());
  return message.ParseFromArray(body.data(), static_cast<int>(body.size()));
}

}  // namespace seamfs
