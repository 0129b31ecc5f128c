#include "client/fuse/lock_registry.h"

namespace seamfs {

void LockRegistry::insert(const LockOwner& owner, Entry entry) {
  const std::lock_guard lock(mutex_);
  entries_[owner] = entry;
}

std::optional<LockRegistry::Entry> LockRegistry::find(const LockOwner& owner) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(owner);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<LockRegistry::Entry> LockRegistry::extract(const LockOwner& owner) {
  const std::lock_guard lock(mutex_);
  const auto node = entries_.extract(owner);
  return node ? std::optional(node.mapped()) : std::nullopt;
}

std::vector<LockOwner> LockRegistry::extract_by_handle(InodeId inode, HandleId handle) {
  const std::lock_guard lock(mutex_);
  std::vector<LockOwner> owners;
  for (auto entry = entries_.lower_bound({.inode = inode});
       entry != entries_.end() && entry->first.inode == inode;) {
    if (entry->second.handle == handle) {
      owners.push_back(entry->first);
      entry = entries_.erase(entry);
    } else {
      ++entry;
    }
  }
  return owners;
}

}  // namespace seamfs
