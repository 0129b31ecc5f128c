#pragma once

#include <map>
#include <set>

#include "shared/common/runtime.h"
#include "shared/protocol/namespace.pb.h"

namespace seamfs {

// The inodes that the manager returned last. It saves the round trips of the stat and open that
// follow a lookup. It holds no names and no sizes.
class InodeCache {
 public:
  explicit InodeCache(const Runtime& runtime) : runtime_(runtime) {}

  // `lock_count` is the result of get_lock_count() when the request for `inode` was sent.
  void insert(const wire::Inode& inode, uint64_t lock_count);
  // As insert(), for a reply that may be as old as `request_time`.
  void insert_unless_outdated(const wire::Inode& inode, TimePoint request_time,
                              uint64_t lock_count);
  void erase(InodeId inode) { entries_.erase(inode); }
  // Keeps the entry of an open file from being evicted.
  void pin(const wire::Inode& inode);
  void unpin(InodeId inode) { pinned_inodes_.erase(inode); }
  // Makes all current entries stale.
  void invalidate_all() { ++generation_; }
  // As invalidate_all(), and also for the replies to all requests that have been sent.
  void record_lock() { ++lock_count_; }
  [[nodiscard]] uint64_t get_lock_count() const { return lock_count_; }
  // True if the entry of `inode` was requested before the last lock.
  [[nodiscard]] bool precedes_lock(InodeId inode) const;
  // Returns null unless the entry is under a second old. Pointers are valid until the next change.
  [[nodiscard]] const wire::Inode* find_fresh(InodeId inode) const;
  [[nodiscard]] const wire::Inode* find_any(InodeId inode) const;

 private:
  struct Entry {
    wire::Inode inode;
    TimePoint expiry_time;
    uint64_t generation = 0;
    uint64_t lock_count = 0;
  };

  const Runtime& runtime_;
  std::map<InodeId, Entry> entries_;
  std::set<InodeId> pinned_inodes_{kRootInode};
  uint64_t generation_ = 0;
  uint64_t lock_count_ = 0;
};

}  // namespace seamfs
