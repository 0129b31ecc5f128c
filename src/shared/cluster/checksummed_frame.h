#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

// A frame is the length and the CRC32C of a serialized message, as little-endian 32-bit integers,
// followed by the message, which is not empty.
namespace seamfs {

std::string encode_checksummed_frame(const google::protobuf::MessageLite& message);
// Consumes one frame from the front of `input`. Returns false if it is incomplete or corrupt.
[[nodiscard]] bool decode_checksummed_frame(std::string_view& input,
                                            google::protobuf::MessageLite& message);

}  // namespace seamfs
