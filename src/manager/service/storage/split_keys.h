#pragma once

#include <set>

#include "manager/service/storage/metadata_store.h"

namespace seamfs {

// A sample of the store's keys, which bounds the work of a range read. etcd visits every key of a
// range, whatever the limit, and commits nothing meanwhile.
class SplitKeys {
 public:
  // True for a fixed, pseudo-random share of all keys.
  static bool is_sampled(std::string_view key);

  void insert(std::string key) { keys_.insert(std::move(key)); }
  void erase(const std::string& key) { keys_.erase(key); }
  // Returns a prefix of `range` that is unlikely to have many more keys than its limit.
  [[nodiscard]] RangeRead narrow_range(RangeRead range) const;

 private:
  std::set<std::string> keys_;
};

}  // namespace seamfs
