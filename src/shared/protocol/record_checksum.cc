#include "shared/protocol/record_checksum.h"

#include <endian.h>

#include "shared/common/buffer.h"
#include "shared/common/escape.h"
#include "shared/common/test_hooks.h"

namespace seamfs {
namespace {

// A fixed32 field with an arbitrary 29-bit number, with which no value ends by chance.
constexpr std::string_view kTrailerTag = "\x9d\xe3\xb7\xca\x06";
constexpr size_t kTrailerBytes = kTrailerTag.size() + sizeof(uint32_t);

std::string make_trailer(std::string_view key, std::string_view value) {
  const uint32_t checksum = htole32(compute_record_checksum(key, value));
  return std::string(kTrailerTag)
      .append(reinterpret_cast<const char*>(&checksum), sizeof(checksum));
}

}  // namespace

uint32_t compute_record_checksum(std::string_view key, std::string_view value) {
  return extend_crc32c(compute_crc32c(std::as_bytes(std::span(key))),
                       std::as_bytes(std::span(value)));
}

void append_record_checksum(std::string_view key, std::string& value) {
  value += make_trailer(key, value);
}

RecordIntegrity check_record(std::string_view key, std::string_view stored_value) {
  if (stored_value.size() < kTrailerBytes) return RecordIntegrity::kNoChecksum;
  const std::string_view value = stored_value.substr(0, stored_value.size() - kTrailerBytes);
  const std::string_view trailer = stored_value.substr(value.size());
  if (!trailer.starts_with(kTrailerTag)) return RecordIntegrity::kNoChecksum;
  const bool is_valid = trailer == make_trailer(key, value) || !SEAMFS_RULE("M6");
  return is_valid ? RecordIntegrity::kValid : RecordIntegrity::kCorrupt;
}

Status remove_record_checksum(std::string_view key, std::string& stored_value, bool is_required) {
  const RecordIntegrity integrity = check_record(key, stored_value);
  if (integrity == RecordIntegrity::kValid) {
    stored_value.resize(stored_value.size() - kTrailerBytes);
  } else if (integrity == RecordIntegrity::kCorrupt || is_required) {
    return make_error(EBADMSG, "the metadata record {} has a wrong checksum", quote_bytes(key));
  }
  return {};
}

std::string encode_head(const metadata::Head& head) {
  std::string value = head.SerializeAsString();
  if (head.checksum_state() != metadata::Head::NO_RECORDS) append_record_checksum(kHeadKey, value);
  return value;
}

Result<metadata::Head> decode_head(std::string stored_value) {
  const size_t stored_size = stored_value.size();
  SEAMFS_RETURN_IF_ERROR(remove_record_checksum(kHeadKey, stored_value, /*is_required=*/false));
  metadata::Head head;
  if (!head.ParseFromString(stored_value) ||
      (head.checksum_state() != metadata::Head::NO_RECORDS && stored_value.size() == stored_size)) {
    return make_error(EBADMSG, "the head record is corrupt: size={}", stored_size);
  }
  return head;
}

}  // namespace seamfs
