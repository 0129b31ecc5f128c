#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "server/store/log/log_format.h"

namespace seamfs::store {

// Keeps verified extents by log address, and evicts the oldest. A slice keeps its whole
// allocation alive, so each run of entries that share an allocation is charged for all of it.
class PayloadCache {
 public:
  explicit PayloadCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  void insert(LogAddress address, const Buffer& payload);
  // The result is valid until the next insert().
  [[nodiscard]] const Buffer* find(LogAddress address) const;

 private:
  struct Charge {
    LogAddress address = 0;
    uint64_t byte_count = 0;  // The last entry of a run carries the allocation.
  };

  uint64_t capacity_bytes_;
  uint64_t charged_bytes_ = 0;
  absl::flat_hash_map<LogAddress, Buffer> payloads_;
  std::deque<Charge> charges_;  // In insertion order.
};

}  // namespace seamfs::store
