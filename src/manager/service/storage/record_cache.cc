#include "manager/service/storage/record_cache.h"

namespace seamfs {
namespace {

uint64_t estimate_memory_bytes(const KeyValue& record) {
  constexpr uint64_t kNodeBytes = 192;
  return kNodeBytes + 2 * record.key.size() + record.value.size();
}

}  // namespace

const std::string* RecordCache::find(const std::string& key) {
  const auto entry = index_.find(key);
  if (entry == index_.end()) return nullptr;
  records_.splice(records_.end(), records_, entry->second);
  return &entry->second->value;
}

void RecordCache::insert(const std::string& key, std::string value) {
  const auto [entry, is_new] = index_.try_emplace(key);
  if (!is_new) {
    byte_count_ -= estimate_memory_bytes(*entry->second);
    records_.erase(entry->second);
  }
  entry->second = records_.insert(records_.end(), {key, std::move(value)});
  byte_count_ += estimate_memory_bytes(*entry->second);
}

void RecordCache::shrink_to(uint64_t max_bytes) {
  while (byte_count_ > max_bytes) {
    byte_count_ -= estimate_memory_bytes(records_.front());
    index_.erase(records_.front().key);
    records_.pop_front();
  }
}

}  // namespace seamfs
