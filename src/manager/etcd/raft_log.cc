#include "manager/etcd/raft_log.h"

#include <google/protobuf/unknown_field_set.h>

#include <fstream>
#include <set>

#include "shared/common/arithmetic.h"
#include "shared/common/buffer.h"

namespace seamfs {
namespace {

using google::protobuf::UnknownField;
using google::protobuf::UnknownFieldSet;

// A log file is a sequence of frames: a little-endian 64-bit word with the record's length in
// its low 56 bits, the record, and padding to 8 bytes. A record is a protobuf message with a
// type (field 1), a running CRC32C (field 2) and data (field 3).
enum RecordType : uint64_t { kEntry = 2, kChecksum = 4, kSnapshot = 5 };
constexpr uint64_t kLengthMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kMaxRecordBytes = 64 * kMiB;

const UnknownField* find_field(const UnknownFieldSet& message, int number,
                               UnknownField::Type type) {
  for (int index = 0; index < message.field_count(); ++index) {
    const UnknownField& field = message.field(index);
    if (field.number() == number && field.type() == type) return &field;
  }
  return nullptr;
}

uint64_t get_integer(const UnknownFieldSet& message, int number) {
  const UnknownField* field = find_field(message, number, UnknownField::TYPE_VARINT);
  return field == nullptr ? 0 : field->varint();
}

bool read_record(std::istream& file, UnknownFieldSet& record) {
  uint64_t length = 0;
  file.read(reinterpret_cast<char*>(&length), sizeof(length));
  length &= kLengthMask;
  if (!file || length == 0 || length > kMaxRecordBytes) return false;
  std::string frame(round_up(length, 8), '\0');
  return file.read(frame.data(), frame.size()) && record.ParseFromArray(frame.data(), length);
}

struct LogSummary {
  LogPosition last_entry;
  LogPosition last_snapshot;
};

LogSummary summarize_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  LogSummary summary;
  uint32_t checksum = 0;
  for (UnknownFieldSet record; read_record(file, record);) {
    const uint64_t type = get_integer(record, 1);
    const UnknownField* field = find_field(record, 3, UnknownField::TYPE_LENGTH_DELIMITED);
    const std::string data = field == nullptr ? std::string() : field->length_delimited();
    checksum = type == kChecksum ? get_integer(record, 2)
                                 : extend_crc32c(checksum, std::as_bytes(std::span(data)));
    if (checksum != get_integer(record, 2)) break;
    UnknownFieldSet body;
    if ((type != kEntry && type != kSnapshot) || !body.ParseFromString(data)) continue;
    if (type == kEntry) {
      summary.last_entry = {.term = get_integer(body, 2), .index = get_integer(body, 3)};
    } else {
      summary.last_snapshot = {.term = get_integer(body, 2), .index = get_integer(body, 1)};
    }
  }
  return summary;
}

}  // namespace

LogPosition read_log_position(const std::filesystem::path& data_directory, size_t member_count) {
  std::set<std::filesystem::path, std::greater<>> paths;  // Names start with a sequence number.
  std::error_code error;
  for (const auto& entry :
       std::filesystem::directory_iterator(data_directory / "member" / "wal", error)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  LogPosition position;
  for (const auto& path : paths) {
    const LogSummary summary = summarize_file(path);
    position = std::max(position, summary.last_snapshot);
    if (summary.last_entry.index > member_count) return std::max(position, summary.last_entry);
  }
  return position;
}

}  // namespace seamfs
