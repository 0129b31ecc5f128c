#include "client/fuse/lock_registry.h"

#include "shared/common/range_set.h"
#include "shared/protocol/limits.h"

namespace seamfs {

void LockRegistry::insert(const LockOwner& owner, Entry entry) {
  const std::lock_guard lock(mutex_);
  Entry& merged = entries_[owner].try_emplace(entry.handle, entry).first->second;
  merged.range = {std::min(merged.range.begin, entry.range.begin),
                  std::max(merged.range.end, entry.range.end)};
  if (entry.mode != wire::FileLock::UNLOCKED) merged.mode = entry.mode;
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

void LockRegistry::release_handle(InodeId inode, HandleId handle, const StartUnlock& start_unlock) {
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.lower_bound({.inode = inode});
       entry != entries_.end() && entry->first.inode == inode;) {
    auto& [owner, handles] = *entry;
    if (handles.erase(handle) != 0) {
      RangeSet released;
      released.insert({0, kMaxFileBytes});
      for (const auto& [other_handle, other] : handles) released.erase(other.range);
      for (const ByteRange range : released.list_ranges()) start_unlock(owner, range);
    }
    entry = handles.empty() ? entries_.erase(entry) : std::next(entry);
  }
}

}  // namespace seamfs
