#include <cstring>

#include "server/store/catalog/catalog.h"
#include "server/store/encoding.h"
#include "server/store/log/log_format.h"

namespace seamfs::store {
namespace {

constexpr uint64_t kNonce = 1;
constexpr uint64_t kBlockBytes = 64;

void check_frames(std::span<const std::byte> segment) {
  for (const ParsedFrame& frame : parse_frames(segment, 0, kNonce, kBlockBytes)) {
    SEAMFS_CHECK(frame.header.nonce == kNonce);
    if (!frame.records) continue;
    SEAMFS_CHECK(frame.header.address + frame.header.get_unpadded_size() <= segment.size());
    for (const LogRecord& record : *frame.records) {
      const auto decoded = decode_from_string<LogRecord>(encode_to_string(record));
      SEAMFS_CHECK(decoded && decoded->is_valid());
      SEAMFS_CHECK(decoded->get_payload_bytes() <= frame.header.payload_bytes);
    }
  }
}

// Gives `input` valid checksums, which the fuzzer would not find. Its first byte is the size of
// the payload, its second the number of bytes to cut off the frame.
void check_as_records(std::span<const std::byte> input) {
  if (input.size() < 2) return;
  const auto rest = input.subspan(2);
  const size_t payload_bytes = std::min(static_cast<size_t>(input[0]), rest.size());
  const std::string_view records(reinterpret_cast<const char*>(rest.data()) + payload_bytes,
                                 rest.size() - payload_bytes);
  std::vector<std::byte> segment;
  for (const Buffer& buffer :
       encode_frame({.nonce = kNonce}, {Buffer::copy_from(rest.first(payload_bytes))}, records,
                    kBlockBytes)) {
    std::ranges::copy(buffer.get_bytes(), std::back_inserter(segment));
  }
  segment.resize(segment.size() - std::min(static_cast<size_t>(input[1]), segment.size()));
  segment.shrink_to_fit();
  check_frames(segment);
}

}  // namespace
}  // namespace seamfs::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto input = std::as_bytes(std::span(data, size));
  seamfs::store::check_frames(input);
  seamfs::store::check_as_records(input);
  seamfs::store::decode_from_string<seamfs::store::ChunkRow>(
      {reinterpret_cast<const char*>(data), size});
  return 0;
}
