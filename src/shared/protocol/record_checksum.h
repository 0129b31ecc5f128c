#pragma once

#include <string>
#include <string_view>

#include "shared/common/result.h"
#include "shared/protocol/metadata.pb.h"

// A value in the metadata store ends in the CRC32C of its key and its other bytes (M6). That
// trailer is a Protobuf field that no message defines, so any version can parse the value.
namespace seamfs {

enum class RecordIntegrity { kValid, kCorrupt, kNoChecksum };

uint32_t compute_record_checksum(std::string_view key, std::string_view value);
void append_record_checksum(std::string_view key, std::string& value);
RecordIntegrity check_record(std::string_view key, std::string_view stored_value);
// Fails with EBADMSG if the checksum is wrong, or absent although it `is_required`.
Status remove_record_checksum(std::string_view key, std::string& stored_value, bool is_required);

inline constexpr const char* kHeadKey = "head";

std::string encode_head(const metadata::Head& head);
// An empty `stored_value` gives the head of an empty store. Fails with EBADMSG.
Result<metadata::Head> decode_head(std::string stored_value);

}  // namespace seamfs
