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

  void insert(const wire::Inode& inode);
  // As insert(), for a reply that may be as old as `request_time`.
  void insert_unless_outdated(const wire::Inode& inode, TimePoint request_time);
  void erase(InodeId inode) { entries_.erase(inode); }
  // Keeps the entry of an open file from being evicted.
  void pin(const wire::Inode& inode);
  void unpin(InodeId inode) { pinned_inodes_.erase(inode); }
  // Makes all current entries stale.
  void invalidate_all() { ++generation_; }
  // Returns null unless the entry is under a second old. Pointers are valid until the next change.
  [[nodiscard]] const wire::Inode* find_fresh(InodeId inode) const;
  [[nodiscard]] const wire::Inode* find_any(InodeId inode) const;

 private:
  struct Entry {
    wire::Inode inode;
    TimePoint expiry_time;
    uint64_t generation = 0;
  };

  const Runtime& runtime_;
  std::map<InodeId, Entry> entries_;
  std::set<InodeId> pinned_inodes_{kRootInode};
  uint64_t generation_ = 0;
};

}  // namespace seamfs
