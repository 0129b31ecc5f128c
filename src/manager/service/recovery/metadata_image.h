#pragma once

#include <ranges>

#include "manager/service/control_state.h"
#include "manager/service/storage/keys.h"

namespace seamfs {

// The contents of a metadata store, in memory.
struct MetadataImage {
  metadata::Head head;
  RecordMap records;  // Without the head.

  // `prefix` ends in a slash.
  [[nodiscard]] auto list_records(std::string_view prefix) const {
    return std::ranges::subrange(records.lower_bound(std::string(prefix)),
                                 records.lower_bound(keys::make_prefix_end(prefix)));
  }
  // Returns the default value if the key is absent or its value is corrupt.
  template <typename Record>
  [[nodiscard]] Record get_record(const std::string& key) const {
    const auto entry = records.find(key);
    if (entry == records.end()) return {};
    return parse_record<Record>(key, entry->second).value_or(Record());
  }
  template <typename Record>
  [[nodiscard]] std::vector<Record> parse_records(std::string_view prefix) const {
    std::vector<Record> parsed;
    for (const auto& [key, value] : list_records(prefix)) parsed.push_back(get_record<Record>(key));
    return parsed;
  }
  void erase_records(std::string_view prefix) {
    const auto range = list_records(prefix);
    records.erase(range.begin(), range.end());
  }
  void put_record(const std::string& key, const google::protobuf::MessageLite& record) {
    records[key] = record.SerializeAsString();
  }
};

// Decodes a backup in pieces, so that no call takes time in proportion to the whole.
class BackupDecoder {
 public:
  // Takes the bytes at get_offset(). A corrupt frame ends the backup.
  void append_bytes(std::string_view bytes);
  [[nodiscard]] uint64_t get_offset() const { return decoded_size_ + undecoded_bytes_.size(); }
  // Discards an incomplete or corrupt frame, so that another copy of the backup can supply it.
  void rewind_to_frame_start() { undecoded_bytes_.clear(); }
  [[nodiscard]] uint64_t get_consistent_size() const { return consistent_size_; }

  // Returns the state at the last consistent page, and resets the decoder. Fails with EBADMSG if
  // there is no such page, and with EPROTO for a newer format.
  Result<MetadataImage> take_image();

 private:
  RecordMap records_;
  std::string head_;
  std::vector<wire::BackupPage> unapplied_pages_;  // They follow the last consistent one.
  std::string undecoded_bytes_;
  uint64_t decoded_size_ = 0;
  uint64_t consistent_size_ = 0;
};

}  // namespace seamfs
