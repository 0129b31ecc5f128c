#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <string>

#include "manager/service/storage/metadata_store.h"

namespace seamfs {

// The recently used values of the metadata store. An empty value records that a key is absent.
class RecordCache {
 public:
  // Returns nullptr if the key is not cached. The value is valid until the next change.
  const std::string* find(const std::string& key);
  void insert(const std::string& key, std::string value);
  // Evicts the least recently used records. Requires that all of them are committed.
  void shrink_to(uint64_t max_bytes);

 private:
  using RecordList = std::list<KeyValue>;

  RecordList records_;  // The most recently used is last.
  absl::flat_hash_map<std::string, RecordList::iterator> index_;
  uint64_t byte_count_ = 0;
};

}  // namespace seamfs
