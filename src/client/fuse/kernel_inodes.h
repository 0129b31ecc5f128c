#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <mutex>
#include <optional>

#include "shared/common/types.h"

namespace seamfs {

// Tracks the file sizes in the kernel's inode cache. The kernel ignores a reply that races with
// another change, so only bounds of each size are known. Call each update before its reply is
// sent. Thread-safe.
class KernelInodes {
 public:
  // The reply is an entry, which the kernel references until forget_lookups().
  void add_lookup(InodeId inode, uint64_t size);
  void forget_lookups(InodeId inode, uint64_t lookup_count);
  // The reply may set the cached size to `size`.
  void record_size(InodeId inode, uint64_t size);
  // The reply raises the cached size to `end`, unless it is larger.
  void record_growth(InodeId inode, uint64_t end);
  void record_failed_write(InodeId inode, pid_t thread_id);

  // Returns the size that was recorded last, or 0.
  [[nodiscard]] uint64_t get_last_size(InodeId inode) const;
  [[nodiscard]] bool is_possible_size(InodeId inode, uint64_t size) const;
  // Returns whether the last write to `inode` failed and came from `thread_id`, and resets that.
  bool take_failed_write(InodeId inode, pid_t thread_id);

 private:
  struct Entry {
    uint64_t lookup_count = 0;
    uint64_t last_size = 0;
    uint64_t min_size = UINT64_MAX;
    uint64_t max_size = 0;
    std::optional<pid_t> failed_writer;

    void add_size(uint64_t size);
  };

  // Calls `function` with the entry of `inode`, if there is one.
  template <typename Function>
  void update_entry(InodeId inode, Function function);

  mutable std::mutex mutex_;
  absl::flat_hash_map<InodeId, Entry> entries_;
};

}  // namespace seamfs
