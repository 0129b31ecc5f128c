#include <google/protobuf/reflection.h>
#include <google/protobuf/stubs/logging.h>

#include "shared/protocol/conversions.h"
#include "shared/rpc/frame.h"
#include "shared/rpc/record_layer.h"

namespace seamfs::rpc {
namespace {

// Passes every list of extents in `message` to `reader`.
void read_all_extents(const google::protobuf::Message& message, PayloadReader& reader) {
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const google::protobuf::FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const auto* field : fields) {
    if (field->message_type() == nullptr) continue;
    if (!field->is_repeated()) {
      read_all_extents(reflection.GetMessage(message, field), reader);
    } else if (field->message_type() == wire::Extent::descriptor()) {
      const auto extents = reflection.GetRepeatedFieldRef<wire::Extent>(message, field);
      for (const Extent& extent :
           reader.read_extents({extents.begin(), extents.end()}).value_or(ExtentList())) {
        SEAMFS_CHECK(get_chunk_range(get_chunk_index(extent.offset)).contains(extent.get_range()));
      }
    } else {
      for (int index = 0; index < reflection.FieldSize(message, field); ++index) {
        read_all_extents(reflection.GetRepeatedMessage(message, field, index), reader);
      }
    }
  }
}

void parse_stream(std::span<const std::byte> first, std::span<const std::byte> second) {
  FrameParser parser;
  std::vector<Frame> frames;
  if (parser.parse_bytes(first, frames)) std::ignore = parser.parse_bytes(second, frames);
  for (const Frame& frame : frames) {
    PayloadReader reader(frame.payload, verify_slices(frame.header.get_bytes(), frame.payload));
    wire::Envelope header;
    if (decode_frame_header(frame.header, header)) read_all_extents(header, reader);
  }
}

// Random input rarely has a valid checksum, so it is also wrapped in a valid prefix.
void parse_with_valid_prefix(std::span<const std::byte> bytes, size_t header_size) {
  FramePrefix prefix{.header_size = static_cast<uint32_t>(header_size),
                     .payload_size = static_cast<uint32_t>(bytes.size() - header_size)};
  const auto prefix_bytes = std::as_bytes(std::span(&prefix, 1));
  prefix.checksum =
      extend_crc32c(compute_crc32c(prefix_bytes.first(offsetof(FramePrefix, checksum))),
                    bytes.first(header_size));
  parse_stream(prefix_bytes, bytes);
}

void parse_tls_record(std::span<const std::byte> bytes) {
  const size_t size = RecordDecryptor::get_record_size(bytes).value_or(0);
  if (size == 0) return;
  std::vector<std::byte> record(bytes.begin(), bytes.begin() + size);
  SEAMFS_CHECK(!RecordDecryptor({}).decrypt_record(record, &record[kRecordHeaderBytes]));
}

}  // namespace
}  // namespace seamfs::rpc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const google::protobuf::LogSilencer silencer;
  if (size == 0) return 0;
  const auto bytes = std::as_bytes(std::span(data + 1, size - 1));
  const size_t split = std::min<size_t>(data[0], bytes.size());
  seamfs::rpc::parse_stream(bytes.first(split), bytes.subspan(split));
  seamfs::rpc::parse_with_valid_prefix(bytes, split);
  seamfs::rpc::parse_tls_record(bytes);
  return 0;
}
