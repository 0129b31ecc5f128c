#include "client/fuse/lock_registry.h"

namespace seamfs {

void LockRegistry::insert(const LockOwner& owner, HandleId handle, ByteRange range) {
  const std::lock_guard lock(mutex_);
  auto& handles = entries_[owner];
  handles.try_emplace(handle, Entry{.handle = handle});
  for (auto& [other_handle, other] : handles) {
    if (other_handle != handle) other.released_bytes.erase(range);
  }
}

void LockRegistry::record_grant(const LockOwner& owner, HandleId handle, ByteRange range,
                                wire::FileLock::Mode mode, uint64_t request_id) {
  const std::lock_guard lock(mutex_);
  if (mode == wire::FileLock::UNLOCKED) {
    const auto handles = entries_.find(owner);
    if (handles == entries_.end()) return;
    for (auto& [other_handle, other] : handles->second) other.locked_bytes.erase(range);
    return;
  }
  // A close of another descriptor may have extracted the entry meanwhile.
  Entry& entry = entries_[owner].try_emplace(handle, Entry{.handle = handle}).first->second;
  entry.mode = mode;
  if (entry.locked_bytes.empty()) entry.first_request_id = request_id;
  entry.locked_bytes.insert(range);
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

std::optional<uint64_t> LockRegistry::find_first_request_id(
    InodeId inode, const std::function<bool(const LockOwner&, HandleId)>& matches) const {
  const std::lock_guard lock(mutex_);
  std::optional<uint64_t> first_id;
  for (auto owner = entries_.lower_bound({.inode = inode});
       owner != entries_.end() && owner->first.inode == inode; ++owner) {
    for (const auto& [handle, entry] : owner->second) {
      if (entry.locked_bytes.empty() || !matches(owner->first, handle)) continue;
      first_id = std::min(first_id.value_or(UINT64_MAX), entry.first_request_id);
    }
  }
  return first_id;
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
