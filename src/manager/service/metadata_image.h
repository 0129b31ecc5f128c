#pragma once

#include <ranges>

#include "manager/service/control_state.h"
#include "manager/service/keys.h"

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

// Returns the state at the last consistent page before the end of `bytes` or the first corrupt
// frame. Fails with EBADMSG if there is none, and with EPROTO for a newer format.
Result<MetadataImage> decode_backup(std::string_view bytes);

}  // namespace seamfs
