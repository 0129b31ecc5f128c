#include "client/fuse/lock_registry.h"

namespace seamfs {

void LockRegistry::insert(const LockOwner& owner, HandleId handle, ByteRange range,
                          wire::FileLock::Mode mode) {
  const std::lock_guard lock(mutex_);
  auto& handles = entries_[owner];
  Entry& entry = handles.try_emplace(handle, Entry{.handle = handle}).first->second;
  if (mode != wire::FileLock::UNLOCKED) entry.mode = mode;
  for (auto& [other_handle, other] : handles) {
    if (other_handle != handle) other.released_bytes.erase(range);
  }
}

std::optional<LockRegistry::Entry> LockRegistry::find(const LockOwner& owner) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(owner);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.rbegin()->second);
}

std::optional<LockRegistry::Entry> LockRegistry::extract(const LockOwner& owner) {
  const std::lock_guard lock(mutex_);
  const auto node = entries_.extract(owner);
  return node ? std::optional(node.mapped().rbegin()->second) : std::nullopt;
}

bool LockRegistry::has_file(InodeId inode) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.lower_bound({.inode = inode});
  return entry != entries_.end() && entry->first.inode == inode;
}

void LockRegistry::release_handle(InodeId inode, HandleId handle, const StartUnlock& start_unlock) {
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.lower_bound({.inode = inode});
       entry != entries_.end() && entry->first.inode == inode;) {
    auto& [owner, handles] = *entry;
    if (const auto node = handles.extract(handle)) {
      for (const ByteRange range : node.mapped().released_bytes.list_ranges()) {
        start_unlock(owner, range);
      }
    }
    entry = handles.empty() ? entries_.erase(entry) : std::next(entry);
  }
}

}  // namespace seamfs
