#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "common/types.h"

namespace seamfs {

// The file sizes that the kernel was told last. Bounded and thread-safe.
class ReportedSizes {
 public:
  void set_size(InodeId inode, uint64_t size) {
    const std::lock_guard lock(mutex_);
    if (sizes_.size() >= kMaxEntryCount) sizes_.clear();
    sizes_[inode] = size;
  }

  // Returns 0 for an unknown inode.
  [[nodiscard]] uint64_t get_size(InodeId inode) const {
    const std::lock_guard lock(mutex_);
    const auto entry = sizes_.find(inode);
    return entry == sizes_.end() ? 0 : entry->second;
  }

 private:
  static constexpr size_t kMaxEntryCount = 65'536;

  mutable std::mutex mutex_;
  absl::flat_hash_map<InodeId, uint64_t> sizes_;
};

}  // namespace seamfs
