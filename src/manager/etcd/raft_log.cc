#include "manager/etcd/raft_log.h"

#include <google/protobuf/unknown_field_set.h>

#include <fstream>
#include <map>
#include <optional>
#include <set>

#include "manager/service/storage/keys.h"
#include "shared/common/arithmetic.h"
#include "shared/common/buffer.h"
#include "shared/common/durable_file.h"
#include "shared/protocol/etcd.pb.h"
#include "shared/protocol/metadata.pb.h"

namespace seamfs {
namespace {

using google::protobuf::UnknownField;
using google::protobuf::UnknownFieldSet;

// A log file is a sequence of frames: a little-endian 64-bit word with the record's length in
// its low 56 bits, the record, and padding to 8 bytes. A record is a protobuf message with a
// type (field 1), a running CRC32C (field 2) and data (field 3).
enum RecordType : uint64_t { kMetadata = 1, kEntry = 2, kChecksum = 4, kSnapshot = 5 };
constexpr uint64_t kLengthMask = (uint64_t{1} << 56) - 1;
constexpr uint64_t kMaxRecordBytes = 64 * kMiB;
// etcd repairs a torn write only if the file extends beyond the record.
constexpr uint64_t kLogFileBytes = 64'000'000;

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

std::string get_bytes(const UnknownFieldSet& message, int number) {
  const UnknownField* field = find_field(message, number, UnknownField::TYPE_LENGTH_DELIMITED);
  return field == nullptr ? std::string() : field->length_delimited();
}

bool read_record(std::istream& file, UnknownFieldSet& record) {
  uint64_t length = 0;
  file.read(reinterpret_cast<char*>(&length), sizeof(length));
  length &= kLengthMask;
  if (!file || length == 0 || length > kMaxRecordBytes) return false;
  std::string frame(round_up(length, 8), '\0');
  return file.read(frame.data(), frame.size()) && record.ParseFromArray(frame.data(), length);
}

// `checksum` is the running CRC32C of the file.
std::string encode_frame(RecordType type, const std::string& data, uint32_t& checksum) {
  checksum = extend_crc32c(checksum, std::as_bytes(std::span(data)));
  UnknownFieldSet record;
  record.AddVarint(1, type);
  record.AddVarint(2, checksum);
  record.AddLengthDelimited(3, data);
  std::string bytes;
  record.SerializeToString(&bytes);
  const uint64_t padding = round_up(bytes.size(), 8) - bytes.size();
  const uint64_t word = bytes.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
  return std::string(reinterpret_cast<const char*>(&word), sizeof(word)) + bytes +
         std::string(padding, '\0');
}

std::string encode_integer_pair(uint64_t first, uint64_t second) {
  UnknownFieldSet message;
  message.AddVarint(1, first);
  message.AddVarint(2, second);
  std::string bytes;
  message.SerializeToString(&bytes);
  return bytes;
}

// A write of the head by the manager. Its guard may have failed.
struct HeadChange {
  uint64_t guard_sequence = 0;
  Revision guard_revision = 0;
  Revision revision = 0;
  std::string cluster_id;
  uint64_t revision_key = 0;
  size_t guard_hash = 0;
  size_t head_hash = 0;
};

// An entry's data (field 4) is an InternalRaftRequest, whose field 6 is a transaction.
std::optional<HeadChange> decode_head_change(const UnknownFieldSet& entry) {
  UnknownFieldSet request;
  etcd::TransactionRequest transaction;
  metadata::Head guard;
  if (!request.ParseFromString(get_bytes(entry, 4)) ||
      !transaction.ParseFromString(get_bytes(request, 6)) || transaction.comparisons().empty() ||
      !guard.ParseFromString(transaction.comparisons(0).value())) {
    return std::nullopt;
  }
  for (const etcd::Operation& operation : transaction.success()) {
    if (operation.put().value() == transaction.comparisons(0).value()) continue;  // A repair (M6).
    metadata::Head head;
    if (operation.put().key() == keys::kHead && head.ParseFromString(operation.put().value())) {
      return HeadChange{guard.sequence(),
                        guard.revision(),
                        head.revision(),
                        head.cluster_id(),
                        head.revision_key(),
                        std::hash<std::string>()(transaction.comparisons(0).value()),
                        std::hash<std::string>()(operation.put().value())};
    }
  }
  return std::nullopt;
}

struct FileSummary {
  LogPosition last_entry;
  LogPosition last_snapshot;
  uint64_t last_gap_end = 0;  // The first index after the last entries that a snapshot replaced.
  std::map<uint64_t, HeadChange> changes;  // By entry index.
};

// Leaves `file` behind the first record that is damaged or absent.
FileSummary summarize_file(std::istream& file) {
  FileSummary summary;
  uint32_t checksum = 0;
  for (UnknownFieldSet record; read_record(file, record);) {
    const uint64_t type = get_integer(record, 1);
    const std::string data = get_bytes(record, 3);
    checksum = type == kChecksum ? get_integer(record, 2)
                                 : extend_crc32c(checksum, std::as_bytes(std::span(data)));
    if (checksum != get_integer(record, 2)) break;
    UnknownFieldSet body;
    if ((type != kEntry && type != kSnapshot) || !body.ParseFromString(data)) continue;
    if (type == kEntry) {
      if (const uint64_t index = get_integer(body, 3); index > summary.last_entry.index + 1)
        summary.last_gap_end = index;
      summary.last_entry = {.term = get_integer(body, 2), .index = get_integer(body, 3)};
      // An entry replaces those with the same or a higher index.
      summary.changes.erase(summary.changes.lower_bound(summary.last_entry.index),
                            summary.changes.end());
      if (const auto change = decode_head_change(body)) {
        summary.changes.emplace(summary.last_entry.index, *change);
      }
    } else {
      summary.last_snapshot = {.term = get_integer(body, 2), .index = get_integer(body, 1)};
    }
  }
  return summary;
}

// Raft can append the entries of another history to a log. Their guards fail, because none is a
// head that an earlier entry has written.
void apply_changes(const FileSummary& file, LogSummary& log) {
  uint64_t sequence = 0;
  std::set<size_t> written_hashes;
  bool has_current_head = false;  // It is in written_hashes.
  for (const auto& [index, change] : file.changes) {
    const bool is_guard_known = written_hashes.contains(change.guard_hash);
    if (has_current_head && !is_guard_known) continue;
    if (index >= file.last_gap_end) written_hashes.insert(change.head_hash);
    if (change.guard_sequence < sequence) continue;  // Another transaction replaced that head.
    has_current_head |= is_guard_known;
    sequence = change.guard_sequence + 1;
    log.committed_revision = change.guard_revision;
    log.last_revision = change.revision;
    log.cluster_id = change.cluster_id;
    log.revision_key = change.revision_key;
  }
}

// Returns the newest file first: the names start with a sequence number.
auto list_log_files(const std::filesystem::path& member_directory) {
  std::set<std::filesystem::path, std::greater<>> paths;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(member_directory / "wal", error)) {
    if (entry.path().extension() == ".wal") paths.insert(entry.path());
  }
  return paths;
}

}  // namespace

LogSummary read_log_summary(const std::filesystem::path& member_directory, size_t member_count) {
  LogSummary log;
  bool has_entry = false;
  for (const auto& path : list_log_files(member_directory)) {
    std::ifstream stream(path, std::ios::binary);
    const FileSummary file = summarize_file(stream);
    log.position = std::max(log.position, file.last_snapshot);
    if (file.last_entry.index > member_count && !std::exchange(has_entry, true)) {
      log.position = std::max(log.position, file.last_entry);
    }
    apply_changes(file, log);
    if (!file.changes.empty()) break;
  }
  return log;
}

bool has_unreadable_records(const std::filesystem::path& member_directory) {
  return std::ranges::any_of(list_log_files(member_directory), [](const auto& path) {
    std::ifstream file(path, std::ios::binary);
    summarize_file(file);
    // etcd preallocates its files, so only zeros follow the last record.
    for (std::string block(kMiB, '\0'); file;) {
      file.read(block.data(), std::ssize(block));
      if (block.find_first_not_of('\0') != std::string::npos) return true;
    }
    return !file.eof();
  });
}

Status create_empty_log(const std::filesystem::path& member_directory, RaftIdentity identity) {
  if (!list_log_files(member_directory).empty()) return {};
  uint32_t checksum = 0;
  std::string contents = encode_frame(kChecksum, "", checksum);
  contents += encode_frame(kMetadata, encode_integer_pair(identity.member_id, identity.cluster_id),
                           checksum);
  contents += encode_frame(kSnapshot, encode_integer_pair(0, 0), checksum);  // Index and term.
  const auto path = member_directory / "wal" / "0000000000000000-0000000000000000.wal";
  SEAMFS_RETURN_IF_ERROR(replace_file(path, contents, 0600));
  std::error_code error;
  std::filesystem::resize_file(path, kLogFileBytes, error);
  if (!error) return {};
  return make_error(error.value(), "cannot extend {}: {}", path.string(), error.message());
}

}  // namespace seamfs
