#include "manager/etcd/copy_comparison.h"

#include <algorithm>

#include "manager/service/storage/keys.h"

namespace seamfs {

std::vector<RangeRead> narrow_reads(std::vector<RangeRead> reads, const ReadResults& results) {
  for (size_t index = 0; index < reads.size(); ++index) {
    RangeRead& read = reads[index];
    const std::vector<KeyValue>& records = results[index];
    if (!records.empty() && records.size() == read.max_count && records.back().key >= read.begin) {
      read.end = std::min(read.end, keys::make_successor(records.back().key));
    }
  }
  return reads;
}

std::set<std::string> list_corrupt_keys(const ReadResults& results) {
  std::set<std::string> keys;
  for (const std::vector<KeyValue>& records : results) {
    for (const auto& [key, value] : records) {
      if (check_record(key, value) == RecordIntegrity::kCorrupt) keys.insert(key);
    }
  }
  return keys;
}

std::set<std::string> list_differing_keys(const ReadResults& left, const ReadResults& right) {
  std::set<std::string> keys;
  for (size_t index = 0; index < left.size(); ++index) {
    if (left[index] == right[index]) continue;
    std::set<std::pair<std::string, std::string>> unmatched_records;
    for (const auto& [key, value] : left[index]) {
      if (!unmatched_records.emplace(key, value).second) keys.insert(key);
    }
    for (const auto& [key, value] : right[index]) {
      if (unmatched_records.erase({key, value}) == 0) keys.insert(key);
    }
    for (const auto& [key, value] : unmatched_records) keys.insert(key);
  }
  return keys;
}

// A valid copy outranks a majority, because a rejoining member copies another's database with its
// damage. Damage to a key hides the record's newest version, or all of it.
std::optional<std::string> choose_intact_value(std::string_view key,
                                               std::span<const RecordCopy> copies,
                                               size_t member_count) {
  const RecordCopy* newest_valid = nullptr;
  std::vector<std::string> unchecked_values;
  for (const RecordCopy& copy : copies) {
    const RecordIntegrity integrity = check_record(key, copy.value);
    if (integrity == RecordIntegrity::kNoChecksum) unchecked_values.push_back(copy.value);
    if (integrity == RecordIntegrity::kValid &&
        (newest_valid == nullptr || copy.etcd_revision > newest_valid->etcd_revision)) {
      newest_valid = &copy;
    }
  }
  if (newest_valid != nullptr) return newest_valid->value;
  for (const std::string& value : unchecked_values) {
    const size_t count = std::ranges::count(unchecked_values, value);
    if (count >= 2 && 2 * count > unchecked_values.size()) return value;
  }
  // The other members have a record whose key was damaged into this one.
  if (copies.size() == member_count && unchecked_values == std::vector<std::string>(1)) return "";
  return std::nullopt;
}

}  // namespace seamfs
